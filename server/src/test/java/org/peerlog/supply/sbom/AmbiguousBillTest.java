package org.peerlog.supply.sbom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A document becomes exactly the bills that it states, or it is refused. */
class AmbiguousBillTest {
  private final ReadBills bill =
      new ReadBills(new Naming("acme", Set.of("acme", "sealco"), true, Map.of(), false, false));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{name: 'X', components: [{name: 'a'}]}, {name: 'X', components: [{name: 'b'}]}",
        "{name: 'X', version: '1', components: [{name: 'a'}]}, {name: 'X', version: '2'}",
        "{name: 'X', group: 'psr'}, {name: 'X', group: 'symfony'}",
        "{name: 'X', components: [{name: 'X'}]}",
        "{name: 'X', supplier: {name: 'A'}, components: [{name: 'a'}]},"
            + " {name: 'X', supplier: {name: 'B'}}",
        "{name: 'X', 'bom-ref': 'X', components: [{name: 'a'}]},"
            + " {name: 'X', 'bom-ref': 'X', components: [{name: 'a'}]}",
        "{name: 'X', properties: [{name: 'cdx:device:quantity', value: '1'},"
            + " {name: 'cdx:device:quantity', value: '2'}]}",
        "{name: 'X', 'X': 1, 'X': 2}"
      })
  void differentComponentsAreNeverMerged(String components) {
    assertThatThrownBy(() -> read("components: [" + components + "]"))
        .isInstanceOf(BadDocumentException.class)
        .hasMessageContaining("'X'");
  }

  @Test
  void onePartInTwoUnitsIsRefused() {
    String resin = "{name: 'X', 'bom-ref': '%s', properties: [{name: 'erp:uom', value: '%s'}]}";
    String both = resin.formatted("x1", "g") + ", " + resin.formatted("x2", "kg");
    assertThatThrownBy(() -> read("components: [" + both + "]"))
        .hasMessageContainingAll("'g' as 'x1'", "'kg' as 'x2'");
  }

  @Test
  void aQuantityWithAUnitInItIsRefused() {
    String resin = "{name: 'X', properties: [{name: 'cdx:device:quantity', value: '500 g'}]}";
    assertThatThrownBy(() -> read("components: [" + resin + "]")).hasMessageContaining("'500 g'");
  }

  @Test
  void onePartMayBeDescribedOnceAndNamedAgain() {
    read(
        """
        components: [{name: 'X', version: '1', components: [{name: 'a'}]}, {name: 'X'},
                     {name: 'Y', version: '1'}, {name: 'Y', version: '2'}]
        """);
    assertThat(lines()).containsOnly("P X acme 2", "P Y acme 2", "X a acme 1");
  }

  @Test
  void aLibraryHasOneBillWhereverItsDependencyIsInstalled() {
    read(
        """
        components: [{name: 'X', author: 'Ann', components: [{name: 'a'}]},
                     {name: 'X', author: 'Ann', 'bom-ref': 'x'}, {name: 'a', 'bom-ref': 'a'}],
        dependencies: [{ref: 'x', dependsOn: ['a']}]
        """);
    assertThat(lines()).containsOnly("P X Ann 2", "X a acme 1");
  }

  @Test
  void nothingInsideAMembersPartReplacesABillOfOurs() {
    read(
        """
        components: [{name: 'SEAL', supplier: {name: 'sealco'}, components: [
          {name: 'RING', supplier: {name: 'A'}, components: [{name: 'rubber'}]}]}]
        """);
    assertThat(bill.described()).containsOnly("P");
    assertThat(bill.outside()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "aggregate: 'incomplete'",
        "aggregate: 'incomplete', assemblies: ['urn:cdx:1-2/1#p']",
        "aggregate: 'incomplete', assemblies: ['urn:cdx:1-2/1']",
        "aggregate: 'unknown', dependencies: ['misspelt']"
      })
  void aDoubtCountsHoweverItNamesTheProduct(String composition) {
    read("components: [{name: 'a'}], compositions: [{" + composition + "}]");
    assertThat(bill.partial()).containsExactly("P");
  }

  @Test
  void aDoubtAboutSomethingElseDoesNotCountAgainstTheProduct() {
    read(
        """
        components: [{name: 'a', 'bom-ref': 'a b'}], services: [{name: 's', 'bom-ref': 's'}],
        compositions: [{aggregate: 'incomplete', vulnerabilities: ['v']},
                       {aggregate: 'unknown', assemblies: ['s', 'urn:cdx:1-2/1#a%20b']}]
        """);
    assertThat(bill.partial()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "vulnerabilities: [{id: 'CVE-1', affects: [{ref: 'p'}]}]",
        "components: []",
        "components: [{name: 'P'}]",
        "services: [{name: 's', 'bom-ref': 's'}], dependencies: [{ref: 'p', dependsOn: ['s']}]"
      })
  void aDocumentThatGivesNoContentsLeavesTheBillAlone(String rest) {
    read(rest);
    assertThat(bill.described()).isEmpty();
    assertThat(bill.raw()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportOfVulnerabilitiesIsAWholeBillOnlyIfItSaysSo(boolean saysSo) {
    read(
        "components: [{name: 'a', 'bom-ref': 'a'}],"
            + " vulnerabilities: [{id: 'CVE-1', affects: [{ref: 'a'}]}]"
            + (saysSo ? ", compositions: [{aggregate: 'complete', assemblies: ['p']}]" : ""));
    assertThat(bill.partial()).isEqualTo(saysSo ? Set.of() : Set.of("P"));
  }

  @Test
  void anEmptyEntryInAReportOfVulnerabilitiesGivesNoBill() {
    read("dependencies: [{ref: 'p'}], vulnerabilities: [{id: 'CVE-1', affects: [{ref: 'p'}]}]");
    assertThat(bill.described()).isEmpty();
  }

  @Test
  void emptyListsInXmlAreEmpty() {
    bill.read(
        "p.xml",
        """
        <bom xmlns="http://cyclonedx.org/schema/bom/1.5" version="1">
          <metadata><component type="device"><name>P</name><components/></component></metadata>
          <components>
            <component type="device"><name>a</name><properties/><components/></component>
          </components>
          <services/><dependencies/><compositions/>
        </bom>
        """);
    assertThat(lines()).containsOnly("P a acme 1");
    assertThat(bill.partial()).isEmpty();
    assertThat(bill.raw()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "components: [{name: 'P', 'bom-ref': 'p'}, {name: 'a'}]",
        "components: [{name: 'P', 'bom-ref': 'q'}, {name: 'a'}]",
        "components: [{name: 'P', components: [{name: 'a'}]}]",
        "components: [{name: 'P', 'bom-ref': 'q'}, {name: 'a', 'bom-ref': 'a'}],"
            + " dependencies: [{ref: 'p', dependsOn: ['q']}, {ref: 'q', dependsOn: ['a']}]"
      })
  void aProductAmongItsOwnComponentsIsNotInsideItself(String rest) {
    read(rest);
    assertThat(lines()).containsOnly("P a acme 1");
  }

  /** Reads a document about the product P, in a JSON with fewer quotes. */
  private void read(String rest) {
    String document =
        """
        {bomFormat: 'CycloneDX', specVersion: '1.6', serialNumber: 'urn:uuid:1-2', version: 1,
         metadata: {component: {name: 'P', 'bom-ref': 'p'}}, %s}
        """
            .formatted(rest);
    bill.read("p.json", document.replaceAll("(\\w+): ", "'$1': ").replace('\'', '"'));
    bill.finish();
  }

  private List<String> lines() {
    return bill.lines();
  }
}
