package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With a manifest or a closing line, an export that lost lines is refused. */
class RowCountsTest {
  private static final String MANIFEST = "manifest = list.csv";
  private static final String CLOSING = "closing_line = \"({rows} row* affected)\"";

  private final Path folder;

  RowCountsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void anExportIsTakenExactlyIfNoFileLostALine() throws IOException {
    for (int seed = 0; seed < 400; seed++) {
      var random = new Random(seed);
      boolean hasManifest = random.nextBoolean();
      var export =
          new Export(folder, (hasManifest ? MANIFEST : CLOSING) + "|raw.skip.part = [P1, P2]");
      List<String> list = new ArrayList<>(List.of("file,rows"));
      List<String> expected = new ArrayList<>();
      boolean isWhole = true;
      for (String relation : List.of("product", "raw")) {
        List<String> lines = new ArrayList<>(List.of(relation.equals("raw") ? "part" : "id"));
        int rows = random.nextInt(13);
        for (int row = 0; row < rows; row++) {
          lines.add("P" + row + (random.nextInt(5) == 0 ? "|" : ""));
          if (relation.equals("product") || (row != 1 && row != 2)) {
            expected.add(relation + " P" + row);
          }
        }
        if (!hasManifest) {
          lines.add("|(%d %s affected)".formatted(rows, rows == 1 ? "row" : "rows"));
        }
        list.add(relation + ".csv," + rows);
        isWhole &= !mayLoseLines(lines, random);
        export.file(relation + ".csv", String.join("|", lines) + (random.nextBoolean() ? "|" : ""));
      }
      if (hasManifest) {
        isWhole &= !mayLoseLines(list, random);
        var _ =
            random.nextBoolean()
                ? export.table("list.csv", String.join("|", list))
                : export.file("erp/list.csv", String.join("|", list));
      }
      Export.Reading reading = export.sync();
      assertThat(reading.mistakes().isEmpty()).as("seed %d: %s", seed, reading).isEqualTo(isWhole);
      if (isWhole) {
        assertThat(reading.rows()).as("seed %d", seed).isEqualTo(expected);
      }
    }
  }

  private static boolean mayLoseLines(List<String> lines, Random random) {
    if (lines.size() < 2 || random.nextInt(4) > 0) {
      return false;
    }
    int from = random.nextInt(1, lines.size());
    lines.subList(from, random.nextBoolean() ? lines.size() : from + 1).clear();
    return true;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          file,rows|product.csv,2 ~ ''
          Rows;File|2;C:\\out\\PRODUCT.CSV|2;list.csv ~ ''
          file,rows|product.csv,3 ~ it has 2 rows, but line 2 of the manifest list.csv says 3
          file,rows|product.csv,1 ~ says 1
          file,rows|product.csv, ~ rows is blank
          file,rows|product.csv ~ the line ends before rows
          file,rows ~ does not list it
          '' ~ there is no header
          file,rows|product.csv,2|revoked.csv,0 ~ lists revoked.csv, which is not among the files
          file,rows|a/product.csv,2|b/product.csv,2 ~ lists a/product.csv already
          """)
  void aManifestMustAgree(String list, String mistake) throws IOException {
    assertMistake(
        new Export(folder, MANIFEST).file("product.csv", "id|A|B|").table("list.csv", list),
        mistake);
  }

  @Test
  void aManifestMustBeThere() throws IOException {
    assertMistake(new Export(folder, MANIFEST).file("product.csv", "id|A|"), "is missing");
  }

  @Test
  void aLoadNeedNotHaveEveryFile() throws IOException {
    Export.Reading reading =
        new Export(folder, MANIFEST)
            .file("product.csv", "id|A|")
            .table("list.csv", "file,rows|product.csv,1|raw.csv,7|")
            .load();
    assertThat(reading.mistakes()).isEmpty();
    assertThat(reading.remarks()).contains("lists raw.csv");
  }

  @Test
  void aManifestIsReadAsAnyTableIs() throws IOException {
    String mapping = "manifest { file = \"list-*\", columns.rows = N, skip.file = prices.csv }";
    assertMistake(
        new Export(folder, mapping)
            .file("product.csv", "id|A|")
            .file("list-0110.csv", "file,N|product.csv,1|prices.csv,7|"),
        "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          file,rows|product.csv,1 ~ ''
          file,rows|product.csv,1|makers.csv,1 ~ ''
          file,rows|product.csv,1|makers.csv,2 ~ makers.csv:0: it has 1 row
          """)
  void aTableIsCountedIfItIsListed(String list, String mistake) throws IOException {
    assertMistake(
        new Export(folder, MANIFEST + "|parts.file = makers.csv")
            .file("product.csv", "id|A|")
            .table("makers.csv", "part,maker_part|5,PIN|")
            .table("list.csv", list),
        mistake);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          ({rows} row* affected) ~ BILL|--------,----,--------,--------|LINE|LINE||(2 rows affected)| ~ ''
          ({rows} row* affected) ~ BILL|LINE|(1 row affected),,, ~ ''
          ({rows} row* affected) ~ BILL|LINE|BILL|--,--,--,--|LINE|(2 ROWS AFFECTED) ~ ''
          ({rows} row* affected) ~ BILL|(0 rows affected) ~ ''
          ({rows} row* affected) ~ BILL|LINE|(2 rows affected) ~ it has 1 row, but its closing line says 2
          ({rows} row* affected) ~ BILL|LINE|LINE| ~ does not end with the closing line
          ({rows} row* affected) ~ BILL|LINE|(1 row aff ~ does not end with the closing line
          ({rows} row* affected) ~ BILL|LINE|(1 row affected)|LINE ~ below the closing line
          END,*,{rows} ~ BILL|LINE|END,2027-01-04,1 ~ ''
          END,*{rows} ~ BILL|LINE|END,11 ~ says 11
          END ~ BILL|END ~ closing_line must be
          """)
  void aClosingLineMustAgree(String closing, String text, String mistake) throws IOException {
    String bill =
        text.replace("BILL", "assembly,part,supplier,quantity").replace("LINE", "A,P,acme,1");
    assertMistake(
        new Export(folder, "bom.closing_line = \"%s\"".formatted(closing)).file("bom.csv", bill),
        mistake);
  }

  @Test
  void dashesUnderAHeaderAreNoProduct() throws IOException {
    assertThat(new Export(folder, "").file("product.csv", "id|-----|A|").sync().rows())
        .containsExactly("product A");
  }

  private static void assertMistake(Export export, String mistake) throws IOException {
    String said = export.sync().mistakes();
    assertThat(said).contains(mistake);
    assertThat(said.isEmpty()).as(said).isEqualTo(mistake.isEmpty());
  }
}
