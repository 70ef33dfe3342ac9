package org.peerlog.supply.sbom;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpdxBillTest {
  private static final String DESCRIBES = "DOCUMENT DESCRIBES DOOR";

  private final ReadBills bill =
      new ReadBills(new Naming("acme", Set.of("acme", "rivet-co"), true, Map.of(), false, false));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HINGE CONTAINS PIN",
        "HINGE DEPENDS_ON PIN",
        "HINGE STATIC_LINK PIN",
        "PIN CONTAINED_BY HINGE",
        "PIN DEPENDENCY_OF HINGE",
        "PIN OPTIONAL_COMPONENT_OF HINGE"
      })
  void aRelationshipInEitherDirectionIsALine(String relationship) {
    read("", DESCRIBES, "DOOR CONTAINS HINGE", relationship);
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1", "HINGE PIN acme 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'versionInfo': 'NOASSERTION'", ", 'versionInfo': '1'"})
  void aPackageAndTheOneOfItsNameInsideItAreOnePart(String version) {
    String document =
        """
        {'spdxVersion': 'SPDX-2.3', 'relationships': [%s],
         'packages': [{'SPDXID': 'SPDXRef-DOOR', 'name': 'DOOR'}, {'SPDXID': 'SPDXRef-a', 'name': 'a'},
           {'SPDXID': 'SPDXRef-b', 'name': 'b'}, {'SPDXID': 'SPDXRef-out', 'name': 'm'%2$s},
           {'SPDXID': 'SPDXRef-in', 'name': 'm'%2$s}]}
        """
            .formatted(
                Stream.of(DESCRIBES, "out CONTAINS in", "out CONTAINS a", "in CONTAINS b")
                    .map(SpdxBillTest::relationship)
                    .collect(joining(", ")),
                version);
    bill.read("door.json", document.replace('\'', '"'));
    bill.finish();
    assertThat(bill.lines()).containsOnly("DOOR m acme 1", "m a acme 1", "m b acme 1");
  }

  @Test
  void aLinkThatIsStatedTwiceCountsOnce() {
    read("", "DOOR DESCRIBED_BY DOCUMENT", "HINGE CONTAINS PIN", "PIN CONTAINED_BY HINGE");
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1", "HINGE PIN acme 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'supplier': 'Organization: Rivet Co (sales@rivet.example)'              | rivet-co
          'supplier': 'Organization: Rivet Co ()'                                 | rivet-co
          'supplier': 'Organization: Rivet Co (China)'                            | Rivet Co (China)
          'supplier': 'Organization: Dist', 'originator': 'Person: Ann Lee'       | Ann Lee
          'supplier': 'Organization: Rivet Co', 'originator': 'NOASSERTION'       | rivet-co
          'supplier': 'NOASSERTION', 'licenseDeclared': 'not ( a licence'         | acme
          """)
  void aPartsMakerIsItsOriginatorOrElseItsSupplier(String fields, String maker) {
    read(", " + fields, DESCRIBES);
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1", "DOOR PIN " + maker + " 1");
  }

  @Test
  void whatOnlyBuildsOrTestsTheProductIsNotInIt() {
    read("", DESCRIBES, "PIN TEST_DEPENDENCY_OF DOOR");
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"HINGE DEPENDS_ON PIN", "PIN DEPENDENCY_OF HINGE", "FILE STATIC_LINK PIN"})
  void whatOnlyAToolNeedsIsNotInTheProduct(String need) {
    read("", DESCRIBES, "HINGE BUILD_TOOL_OF DOOR", need, "PIN CONTAINS NOASSERTION");
    assertThat(bill.lines()).isEmpty();
    assertThat(bill.partial()).isEmpty();
  }

  @Test
  void toolsThatNeedEachOtherAreNotInTheProduct() {
    read("", DESCRIBES, "HINGE DEV_TOOL_OF DOOR", "HINGE DEPENDS_ON PIN", "PIN DEPENDS_ON HINGE");
    assertThat(bill.lines()).isEmpty();
  }

  @Test
  void whatBothAToolAndTheProductNeedIsInTheProduct() {
    read("", DESCRIBES, "HINGE BUILD_TOOL_OF DOOR", "HINGE DEPENDS_ON PIN", "DOOR DEPENDS_ON PIN");
    assertThat(bill.lines()).containsOnly("DOOR PIN acme 1");
  }

  @Test
  void aToolThatIsAlsoShippedIsInTheProduct() {
    read("", DESCRIBES, "PIN BUILD_TOOL_OF DOOR", "HINGE CONTAINS PIN");
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1", "HINGE PIN acme 1");
  }

  @Test
  void aTestDependencyThatAFileLinksIsInTheProduct() {
    read("", DESCRIBES, "PIN TEST_DEPENDENCY_OF DOOR", "FILE STATIC_LINK PIN");
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1", "HINGE PIN acme 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FILE STATIC_LINK PIN", "PIN DEPENDENCY_OF FILE", "FILE CONTAINS PIN"})
  void aFilesLinksAreThoseOfItsPackage(String link) {
    read("", DESCRIBES, link);
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1", "HINGE PIN acme 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PIN STATIC_LINK FILE", "PIN DEPENDS_ON HINGE"})
  void aPackageIsNotLeftOutBecauseItsTestUsesIt(String link) {
    read("", DESCRIBES, "PIN TEST_OF HINGE", link);
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1");
  }

  @Test
  void aPackageIsNotLeftOutBecauseAFileOfItsTestUsesIt() {
    read("", DESCRIBES, "HINGE TEST_OF PIN", "FILE STATIC_LINK PIN");
    assertThat(bill.lines()).containsOnly("DOOR PIN acme 1");
  }

  @Test
  void aPackageIsNotLeftOutBecauseATestOfItsFileUsesIt() {
    read("", DESCRIBES, "PIN TEST_OF FILE", "PIN DEPENDS_ON HINGE");
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1");
  }

  @Test
  void aLinkToAFileLeadsToItsPackage() {
    read("", DESCRIBES, "PIN STATIC_LINK FILE");
    assertThat(bill.lines()).containsOnly("DOOR PIN acme 1", "PIN HINGE acme 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DocumentRef-other:SPDXRef-CAM CONTAINED_BY HINGE",
        "FILE DYNAMIC_LINK DocumentRef-other:SPDXRef-CAM"
      })
  void aPartInAnotherDocumentMakesABillIncompleteHoweverItIsLinked(String link) {
    read("", DESCRIBES, "HINGE CONTAINS PIN", link);
    assertThat(bill.partial()).containsOnly("HINGE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BUILD_TOOL_OF", "CONTAINS", "AMENDS"})
  void aLinkFromAnotherDocumentThatBringsNoPartChangesNothing(String kind) {
    read("", DESCRIBES, "DocumentRef-other:SPDXRef-CAM " + kind + " DOOR");
    assertThat(bill.lines()).containsOnly("DOOR HINGE acme 1", "DOOR PIN acme 1");
    assertThat(bill.partial()).isEmpty();
  }

  @Test
  void aSupplierThatIsNotAssertedIsNotTakenForUsWhereThePartCouldPass() {
    read(", 'supplier': 'NOASSERTION'", DESCRIBES);
    assertThat(bill.remarks()).isEmpty();
    read(", 'supplier': 'NOASSERTION'", DESCRIBES, "PIN CONTAINS NONE");
    assertThat(bill.remarks()).contains("could pass them: PIN.");
  }

  @Test
  void onlyALinkToNoneMakesAPartRaw() {
    read("", DESCRIBES, "PIN CONTAINS NONE", "HINGE CONTAINS FILE");
    assertThat(bill.raw()).containsOnly("PIN");
  }

  @Test
  void toLackOneKindOfLinkIsNotToBeEmptyOrToBeATool() {
    read(
        "",
        DESCRIBES,
        "PIN STATIC_LINK NONE",
        "PIN HAS_PREREQUISITE NONE",
        "PIN TEST_OF NONE",
        "HINGE DEPENDS_ON NONE");
    assertThat(bill.raw()).isEmpty();
    assertThat(bill.lines()).contains("DOOR PIN acme 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOASSERTION", "DocumentRef-other:SPDXRef-CAM"})
  void aLinkToWhatIsNotKnownMakesABillIncomplete(String unknown) {
    read("", DESCRIBES, "HINGE CONTAINS PIN", "HINGE CONTAINS " + unknown);
    assertThat(bill.partial()).containsOnly("HINGE");
  }

  @Test
  void aPartWithContentsInAnotherDocumentIsNotRaw() {
    read("", DESCRIBES, "PIN CONTAINS NONE", "PIN DEPENDS_ON DocumentRef-other:SPDXRef-CAM");
    assertThat(bill.raw()).isEmpty();
  }

  @Test
  void aFileInAnotherDocumentMayBringParts() {
    read(", 'hasFiles': ['DocumentRef-other:SPDXRef-CAM']", DESCRIBES, "PIN CONTAINS HINGE");
    assertThat(bill.partial()).containsOnly("PIN");
  }

  @Test
  void aDocumentMustDescribeOneProduct() {
    assertThatThrownBy(() -> read("", "DOOR CONTAINS PIN")).hasMessageContaining("DESCRIBES 0");
    assertThatThrownBy(() -> read("", DESCRIBES, "DOCUMENT DESCRIBES PIN"))
        .hasMessageContaining("DESCRIBES 2");
  }

  @Test
  void aLonePackageIsTheProduct() {
    bill.read(
        "door.json",
        """
        {"spdxVersion": "SPDX-2.3", "packages": [{"SPDXID": "SPDXRef-door", "name": "DOOR"}]}
        """);
    assertThat(bill.parts()).containsOnly(List.of("DOOR"));
    assertThat(bill.described()).isEmpty();
  }

  @Test
  void aMistakeIsNamed() {
    assertThatThrownBy(() -> read(", 'suplier': 'Organization: Rivet Co'", DESCRIBES))
        .hasMessageContaining("'suplier'");
    assertThatThrownBy(() -> read("", DESCRIBES, "DOOR CONTAINS GONE"))
        .hasMessageContaining("SPDXRef-GONE");
    assertThatThrownBy(() -> read("", DESCRIBES, "DOOR HOLDS PIN")).hasMessageContaining("HOLDS");
    assertThatThrownBy(() -> read(", 'supplier': {'name': 'Rivet Co'}", DESCRIBES))
        .hasMessageContaining("'supplier' is not text");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SPDXVersion: SPDX-2.3",
        "{\"@context\": \"https://spdx.org/rdf/3.0.1/spdx-context.jsonld\", \"@graph\": []}",
        "{\"spdxVersion\": \"SPDX-3.0\"}",
        "<Document><spdxVersion>SPDX-2.3</spdxVersion></Document>"
      })
  void anotherFormOfSpdxGetsAdviceToExportJson(String document) {
    assertThatThrownBy(() -> bill.read("door", document)).hasMessageContainingAll("SPDX", "JSON");
  }

  private void read(String fieldsOfPin, String... relationships) {
    String document =
        """
        {'spdxVersion': 'SPDX-2.3', 'SPDXID': 'SPDXRef-DOCUMENT', 'dataLicense': 'CC0-1.0',
         'externalDocumentRefs': [{'externalDocumentId': 'DocumentRef-other',
           'spdxDocument': 'urn:example:other',
           'checksum': {'algorithm': 'SHA1', 'checksumValue': '%s'}}],
         'packages': [{'SPDXID': 'SPDXRef-DOOR', 'name': 'DOOR', 'supplier': 'Organization: Acme'},
                      {'SPDXID': 'SPDXRef-HINGE', 'name': 'HINGE', 'hasFiles': ['SPDXRef-FILE']},
                      {'SPDXID': 'SPDXRef-PIN', 'name': 'PIN'%s}],
         'files': [{'SPDXID': 'SPDXRef-FILE', 'fileName': 'hinge.step'}],
         'relationships': [%s]}
        """
            .formatted(
                "0".repeat(40),
                fieldsOfPin,
                Stream.of(relationships).map(SpdxBillTest::relationship).collect(joining(", ")));
    bill.read("door.json", document.replace('\'', '"'));
  }

  private static String relationship(String words) {
    String[] word = words.split(" ", -1);
    return "{'spdxElementId': '%s', 'relationshipType': '%s', 'relatedSpdxElement': '%s'}"
        .formatted(element(word[0]), word[1], element(word[2]));
  }

  private static String element(String word) {
    return word.matches("NO.*|Document.*") ? word : "SPDXRef-" + word;
  }
}
