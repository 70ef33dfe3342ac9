package org.peerlog.supply.sbom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BillOfMaterialsTest {
  private static final String WING =
      """
      {"bomFormat": "CycloneDX", "specVersion": "1.6",
       "metadata": {"component": {"type": "device", "name": "wing", "bom-ref": "w",
                                  "manufacturer": {"name": "Acme Aerospace Ltd"}}},
       "components": [
         {"type": "device", "name": "spar", "bom-ref": "s", "supplier": {"name": "Acme Aerospace Ltd"},
          "components": [{"type": "device", "name": "plate", "supplier": {"name": "Smelt & Sons"}}]},
         {"type": "device", "name": "rivet", "bom-ref": "r", "supplier": {"name": "Rivet Co."},
          "components": [{"type": "device", "name": "wire"}]},
         {"type": "device", "name": "paint"}],
       "dependencies": [{"ref": "w", "dependsOn": ["s"]}, {"ref": "s", "dependsOn": ["r"]}]}
      """;

  private final ReadBills bill =
      new ReadBills(
          new Naming(
              "acme",
              Set.of("acme"),
              false,
              Map.of("Smelt & Sons", "smelt", "Acme Aerospace Ltd", "acme"),
              false,
              false));

  @Test
  void aNonMembersPartsAndWhatIsInThemAreKeptWithTheirQuantities() {
    var hardware = new ReadBills(new Naming("acme", Set.of("acme"), true, Map.of(), false, false));
    String resistor =
        """
        {"type": "device", "name": "R-10K", "supplier": {"name": "3 Ohms Ltd"},
         "properties": [{"name": "cdx:device:quantity", "value": "20"}]}\
        """;
    String document =
        """
        {"bomFormat": "CycloneDX", "specVersion": "1.5",
         "metadata": {"component": {"type": "device", "name": "board"}},
         "components": [%s, %1$s,
           {"type": "device", "name": "radio", "supplier": {"name": "Waves"}, "components": [%1$s]}]}
        """
            .formatted(resistor);
    hardware.read("one.json", document);
    hardware.read("again.json", document);
    assertThat(hardware.rows())
        .containsExactlyInAnyOrder(
            List.of("board", "R-10K", "3 Ohms Ltd", "40"),
            List.of("board", "radio", "Waves", "1"),
            List.of("radio", "R-10K", "3 Ohms Ltd", "20"));
    assertThat(hardware.outside())
        .containsExactlyInAnyOrder(List.of("3 Ohms Ltd"), List.of("Waves"));
  }

  @Test
  void nestingDependenciesAndLooseComponentsAllBecomeLinks() {
    bill.read("wing.json", WING);

    assertThat(bill.parts())
        .containsExactlyInAnyOrder(List.of("wing"), List.of("spar"), List.of("paint"));
    assertThat(links())
        .containsExactlyInAnyOrder(
            List.of("wing", "spar", "acme"),
            List.of("wing", "paint", "acme"),
            List.of("spar", "plate", "smelt"),
            List.of("spar", "rivet", "rivet-co"));
    assertThat(bill.remarks()).contains("those members answer for them: wire.");
  }

  @Test
  void aComponentListedOnlyUnderASuppliersPartIsNotClaimedAsOurOwn() {
    bill.read(
        "wing.json",
        WING.replace(
                "{\"type\": \"device\", \"name\": \"paint\"}",
                "{\"type\": \"device\", \"name\": \"paint\", \"bom-ref\": \"p\"}")
            .replace("[\"r\"]}", "[\"r\"]}, {\"ref\": \"r\", \"dependsOn\": [\"p\"]}"));

    assertThat(bill.parts()).containsExactlyInAnyOrder(List.of("wing"), List.of("spar"));
  }

  @Test
  void twoFilesThatDisagreeOnABillAreNotMixed() {
    bill.read("old.json", WING);
    assertThatThrownBy(() -> bill.read("new.json", WING.replace("plate", "sheet")))
        .hasMessageContaining("different bills for 'spar'");
  }

  @Test
  void xmlStatesThatAPartIsEmptyByAnEntryOfItsOwnAndNotByAMention() {
    bill.read(
        "wing.xml",
        """
        <bom xmlns="http://cyclonedx.org/schema/bom/1.6">
          <metadata><component type="device" bom-ref="w"><name>wing</name></component></metadata>
          <components>
            <component type="device" bom-ref="b"><name>billet</name></component>
            <component type="device" bom-ref="g"><name>gearbox</name></component>
          </components>
          <dependencies>
            <dependency ref="w"><dependency ref="b"/><dependency ref="g"/></dependency>
            <dependency ref="g"/>
          </dependencies>
          <compositions><composition>
            <aggregate>complete</aggregate><assemblies><assembly ref="b"/></assemblies>
          </composition></compositions>
        </bom>
        """);
    assertThat(bill.raw()).containsExactly("billet");
  }

  private List<List<String>> links() {
    return bill.rows().stream().map(row -> row.subList(0, 3)).toList();
  }

  @Test
  void xmlIsReadToo() {
    bill.read(
        "wing.xml",
        """
        <bom xmlns="http://cyclonedx.org/schema/bom/1.6">
          <metadata><component type="device"><name>wing</name></component></metadata>
          <components>
            <component type="device"><supplier><name>Rivet Co.</name></supplier><name>rivet</name></component>
          </components>
        </bom>
        """);
    assertThat(links()).containsExactly(List.of("wing", "rivet", "rivet-co"));
  }

  @Test
  void aReferenceToEitherOfTwoComponentsIsNotGuessedAt() {
    String document =
"""
{"bomFormat": "CycloneDX", "specVersion": "1.6", "metadata": {"component": {"name": "WING"}},
 "components": [{"name": "RIB", "bom-ref": "a"}, {"name": "SPAR", "bom-ref": "a"}]}
""";
    assertThatThrownBy(() -> bill.read("wing.json", document)).hasMessageContaining("bom-ref 'a'");
  }

  @Test
  void aBrokenDocumentIsRefusedWithItsName() {
    assertThatThrownBy(() -> bill.read("a.json", "{"))
        .hasMessageStartingWith("a.json, line 1, column 2: this is not valid JSON");
    assertThatThrownBy(() -> bill.read("a.json", "{}")).hasMessageContaining("metadata.component");
    assertThatThrownBy(() -> bill.read("a.json", WING.replace("[\"r\"]", "[\"gone\"]")))
        .hasMessageContaining("'gone'");
  }
}
