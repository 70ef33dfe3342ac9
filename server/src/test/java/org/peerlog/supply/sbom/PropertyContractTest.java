package org.peerlog.supply.sbom;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever properties documents have, they are refused once, or give the bill that is read. */
class PropertyContractTest {
  private static final Naming ACME =
      new Naming("acme", Set.of("acme"), true, Map.of(), false, false);
  private static final List<String> UNKNOWN =
      List.of(
          "Menge",
          "erp:alternate",
          "erp:weight:unit",
          "stock:quantity",
          "syft:quantity",
          "cdx:device:alternate",
          "cdx:device:bom:mbom",
          "internal:second source",
          "siemens:partNumber");
  private static final List<String> OF_GENERATORS =
      List.of(
          "syft:location:17:path",
          "aquasecurity:trivy:PkgType",
          "gitlab:dependency_scanning:category",
          "cdx:npm:package:path",
          "cdx:device:location",
          "cdx:device:gs1:gtin-13",
          "cdx:reproducible");

  static LongStream seeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void oneRefusalNamesJustTheUnknownPropertiesAndItsAdviceKeepsTheBill(long seed) {
    var random = new Random(seed);
    Set<String> unknown = new HashSet<>();
    List<String> documents = new ArrayList<>();
    for (String product : List.of("P", "Q")) {
      documents.add(
          """
          {"properties": [%s], "metadata": {"properties": [%s],
            "component": {"name": "%s", "properties": [%s]}},
           "components": [{"name": "a", "properties": [%s], "components": [{"name": "b",
             "properties": [%s, {"name": "erp:quantity", "value": "4"}]}]}]}
          """
              .formatted(
                  drawProperties(random, unknown),
                  drawProperties(random, unknown),
                  product,
                  drawProperties(random, unknown),
                  drawProperties(random, unknown),
                  drawProperties(random, unknown)));
    }
    List<String> advised = advisedFor(documents, List.of());
    assertThat(advised).containsExactlyInAnyOrderElementsOf(unknown);
    assertThat(read(documents, advised)).containsOnly("P a acme 1", "Q a acme 1", "a b acme 4");
  }

  @Test
  void anIgnoredNamespaceCoversNeitherAQuantityNorAnotherNamespace() {
    String document =
        """
        {"metadata": {"component": {"name": "P"}}, "components": [{"name": "a", "properties": [
          {"name": "ERP:colour", "value": "red"}, {"name": "erp:quantity", "value": "4"},
          {"name": "erp:stock:qty", "value": "9"}, {"name": "erp2:alternate", "value": "b"}]}]}
        """;
    assertThat(advisedFor(List.of(document), List.of("erp:*")))
        .containsOnly("erp:stock:qty", "erp2:alternate");
    assertThat(read(List.of(document), List.of("erp:*", "erp:stock:qty", "erp2:*")))
        .containsOnly("P a acme 4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{%s, 'metadata': {'component': {'name': 'P'}}}",
        "{'metadata': {%s, 'component': {'name': 'P'}}}",
        "{'metadata': {'component': {%s, 'name': 'P'}}}"
      })
  void aQuantityOfTheProductItselfIsObjectedToUnlessItIsOne(String document) {
    for (String quantity : List.of("1.0", "100")) {
      String properties = "'properties': [{'name': 'erp:quantity', 'value': '" + quantity + "'}]";
      var bills = new ReadBills(ACME);
      bills.read("bill", document.formatted(properties).replace('\'', '"'));
      assertThat(bills.remarks().contains("a quantity of its own"))
          .isEqualTo(quantity.equals("100"));
    }
  }

  @Test
  void allPropertiesCannotBeIgnoredAtOnce() {
    assertThatThrownBy(() -> new PropertyContract(List.of(), List.of("*")))
        .hasMessageContaining("may not be *");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "menge='4', , menge",
        "erp:menge='4', , erp:menge",
        ", <erp:alternate>b</erp:alternate>, erp:alternate",
        ", <erp:alternate ref='b'/>, erp:alternate",
        ", <components><erp:alternate ref='b'/></components>, erp:alternate in components"
      })
  void anExtensionInXmlCountsAsAProperty(String attribute, String element, String name) {
    String document =
        """
        <bom xmlns='http://cyclonedx.org/schema/bom/1.6' xmlns:erp='urn:erp' version='1'>
          <metadata><component type='device'><name>P</name></component></metadata>
          <components><component type='device' %s><name>a</name>%s</component></components>
          <Signature xmlns='http://www.w3.org/2000/09/xmldsig#'>AAAA</Signature>
        </bom>
        """
            .formatted(attribute == null ? "" : attribute, element == null ? "" : element);
    assertThat(advisedFor(List.of(document), List.of())).containsOnly(name);
    assertThat(read(List.of(document), List.of(name))).containsOnly("P a acme 1");
  }

  @Test
  void onlyTheUnitOfALineIsReadAndOnlyIfItIsNotIgnored() {
    var line = new PropertyContract.Property("erp:unit", "g");
    var stock = new PropertyContract.Property("erp:stock:uom", "kg");
    var order = new PropertyContract.Property("erp:uom", "box");
    var strict = new PropertyContract(List.of(), List.of());
    assertThat(strict.unit("RESIN", List.of(line, stock))).isEqualTo("g");
    assertThatThrownBy(() -> strict.unit("RESIN", List.of(line, order)))
        .hasMessageContaining("g and box");
    strict.inspect("RESIN", List.of(line, stock));
    assertThatThrownBy(strict::refuseUnknown)
        .hasMessageEndingWith("--ignore-property='erp:stock:uom'");
    assertThat(
            new PropertyContract(List.of(), List.of("erp:uom")).unit("RESIN", List.of(line, order)))
        .isEqualTo("g");
    assertThat(
            new PropertyContract(List.of("erp:stock:menge"), List.of())
                .unit("RESIN", List.of(stock)))
        .isEqualTo("kg");
  }

  /** Adds to {@code unknown} those that must be refused. */
  private static String drawProperties(Random random, Set<String> unknown) {
    String stranger = UNKNOWN.get(random.nextInt(UNKNOWN.size()));
    String value = random.nextInt(6) == 0 ? Integer.toString(random.nextInt(3)) : " ";
    if (!value.isBlank()) {
      unknown.add(stranger);
    }
    String known = OF_GENERATORS.get(random.nextInt(OF_GENERATORS.size()));
    var all = new ArrayList<>(List.of(Map.entry(stranger, value), Map.entry(known, "7")));
    Collections.shuffle(all, random);
    return all.stream()
        .map(
            each ->
                "{\"name\": \"%s\", \"value\": \"%s\"}".formatted(each.getKey(), each.getValue()))
        .collect(joining(", "));
  }

  private static List<String> advisedFor(List<String> documents, List<String> ignored) {
    var refusal = catchThrowableOfType(BadDocumentException.class, () -> read(documents, ignored));
    return Pattern.compile("--ignore-property='([^']*)'")
        .matcher(refusal == null ? "" : String.valueOf(refusal.getMessage()))
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  private static List<String> read(List<String> documents, List<String> ignored) {
    var bills = new ReadBills(ACME, ignored);
    documents.forEach(document -> bills.read("bill", document));
    bills.finish();
    return bills.lines();
  }
}
