package org.peerlog.supply.feed;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.supply.feed.Export.Reading;

/**
 * Whatever columns are added to a load's files, it is refused, or its rows are exactly those of the
 * files without them. The refusal shows each such column, and its lines make the files load.
 */
class ColumnContractTest {
  private static final int SEEDS = 400;
  private static final String BOM = "assembly,part,supplier,quantity";
  private static final String CERTIFICATE = "part,standard,expires";
  private static final String MAPPING =
      "vendors.file = vendors.csv|parts.file = parts.csv|bom { ignore = [\"Bin no.\"] }|";
  private static final Map<String, String> FILES =
      new TreeMap<>(
          Map.of(
              "bom", BOM + "|DOOR,500,7,2|DOOR,RIB,acme,1",
              "certificate", CERTIFICATE + "|RIB,AS9100,2099-01-01|DOOR,AS9100,2098-01-01",
              "revoked", "part,standard,day|OLD,AS9100,2026-01-01|OLDER,AS9100,2025-01-01",
              "waiver", "part,maker,reason,by,until|A,acme,r,QA,2099-01-01|B,acme,r,QA,2099-01-01",
              "product", "id|DOOR|WING",
              "vendors", "vendor,supplier|7,rivet-co|8,bolt-co",
              "parts", "part,maker_part|500,PIN|501,NUT"));
  private static final List<String> DESCRIBING =
      List.of("Description", "NAME", "note", "Notes", "Comment", "Remarks", "Position", "Price");
  private static final List<String> OTHERS =
      List.of(
          "",
          "",
          "*",
          "Bin no.",
          "Status",
          "BMENG",
          "MPN_1",
          "Date (surrendered)",
          "Gültig bis",
          "Comments",
          "Stock UOM",
          "valid_to",
          "a\\b ${c} #d",
          "Ø 1/2\"",
          "ignore = [x]");
  private static final Set<String> WITHDRAWALS = Set.of("revoked", "withdrawn", "suspended");
  private static final List<String> VALUES =
      List.of("", " ", "X", "100", "Denied", "expired", "was revoked", "Revoked", " SUSPENDED ");

  private final Path folder;

  ColumnContractTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void anAddedColumnIsRefusedOnceOrChangesNoRow() throws IOException {
    List<String> wanted = sync(MAPPING, FILES).rows();
    assertThat(wanted).hasSize(10).contains("bom DOOR PIN rivet-co 2");
    int refusals = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed * 7919L);
      Map<String, String> files = new TreeMap<>();
      List<String> shown = new ArrayList<>();
      FILES.forEach((name, text) -> files.put(name, widened(name, text, random, shown)));
      Reading reading = sync(MAPPING, files);

      List<String> notes = reading.mistakes().lines().filter(l -> l.contains(".csv:")).toList();
      assertThat(notes).as("seed %d: %s", seed, files).hasSameSizeAs(shown);
      for (String each : shown) {
        String[] fileAndValue = each.split(" ", 2);
        assertThat(notes)
            .as("seed %d", seed)
            .anyMatch(note -> note.startsWith(fileAndValue[0]) && note.contains(fileAndValue[1]));
      }
      if (!shown.isEmpty()) {
        refusals++;
        reading = sync(MAPPING + linesToPaste(reading), files);
      }
      assertThat(reading.mistakes()).as("seed %d: %s", seed, files).isEmpty();
      assertThat(reading.rows()).as("seed %d: %s", seed, files).isEqualTo(wanted);
    }
    assertThat(refusals).isBetween(SEEDS / 10, SEEDS - SEEDS / 10);
  }

  /** The plain model: it adds to {@code shown} the file and first value of each unknown column. */
  private static String widened(String table, String text, Random random, List<String> shown) {
    List<List<String>> lines =
        Stream.of(text.split("\\|", -1))
            .<List<String>>map(line -> new ArrayList<>(List.of(line.split(",", -1))))
            .toList();
    List<String> own = List.copyOf(lines.getFirst());
    for (int left = random.nextInt(4) == 0 ? 1 + random.nextInt(3) : 0; left > 0; left--) {
      int kind = random.nextInt(8);
      boolean isBeyondHeader = kind == 0 && left == 1;
      String name = any(random, kind < 2 ? own : kind < 5 ? DESCRIBING : OTHERS);
      int width = lines.getFirst().size();
      int place = kind < 2 ? width : random.nextInt(width + 1);
      List<String> values = List.of(any(random, VALUES), any(random, VALUES));
      if (!isBeyondHeader) {
        lines.getFirst().add(place, name);
      }
      lines.get(1).add(place, values.get(0));
      lines.get(2).add(place, values.get(1));
      values.stream()
          .map(String::strip)
          .filter(value -> !value.isEmpty() && !(table.equals("bom") && name.equals("Bin no.")))
          .filter(
              value ->
                  !DESCRIBING.contains(name)
                      || WITHDRAWALS.contains(value.toLowerCase(Locale.ROOT)))
          .findFirst()
          .ifPresent(value -> shown.add("%s.csv: \"%s\"".formatted(table, value)));
    }
    return lines.stream().map(line -> String.join(",", line)).collect(joining("|"));
  }

  @Test
  void aWideExportIsRefusedOnceEvenAmongManyBadRows() throws IOException {
    String names = IntStream.range(0, 300).mapToObj(i -> ",Field_" + i).collect(joining());
    String row = "|DOOR,PIN,acme,%s" + ",v".repeat(300);
    Reading first = sync("", Map.of("bom", BOM + names + row.formatted("many").repeat(50)));
    assertThat(first.mistakes()).contains("bom.csv:2: Field_299 is neither read nor ignored");
    assertThat(sync(linesToPaste(first), Map.of("bom", BOM + names + row.formatted(1))).rows())
        .containsExactly("bom DOOR PIN acme 1");
  }

  @Test
  void toIgnoreEverythingIsRefusedWithTheNamesInItsPlace() throws IOException {
    Map<String, String> files = Map.of("bom", BOM + ",Plant|A,P,acme,1,7", "part", "id|A");
    String mapping = "bom.ignore = \"*\"|part { ignore = [\"*\"] }|";
    Reading first = sync(mapping, files);
    assertThat(linesToPaste(first)).isEqualTo("bom.ignore = [\"Plant\"]|part.ignore = []");
    assertThat(sync(mapping + linesToPaste(first), files).mistakes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "manifest, 'file,rows,MD5|product.csv,1,9e1'",
    "vendors, 'vendor,supplier,City|7,acme,Ulm'"
  })
  void theLinesCanBePastedBelowATableThatIsOnlyNamed(String table, String text) throws IOException {
    String mapping = table + " = list.csv|";
    Reading first =
        new Export(folder, mapping).table("list.csv", text).file("product.csv", "id|A").sync();
    assertThat(linesToPaste(first)).startsWith(table + ".ignore");
    var export = new Export(folder, mapping + linesToPaste(first) + "|trim = true");
    Reading second = export.table("list.csv", text).file("product.csv", "id|A").sync();
    assertThat(second.mistakes()).isEmpty();
    assertThat(second.rows()).containsExactly("product A");
  }

  /** A slash ends a line. The outcome is the number of rows, or words of the refusal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          certificate | ignore = issued | CERT,Issued/A,ROW,2098-01-01 | can't be ignored
          bom | columns.quantity = Qty, ignore = Qty | assembly,part,supplier,Qty/A,P,acme,1 | can't be ignored
          bom | columns.part = MPN, ignore = part | BILL,MPN/A,500,acme,1,P | 1
          bom | ignore = Plant | BILL,Plant,Plant/A,P,acme,1,7,8 | 1
          bom | only.Use = P, ignore = Use | BILL,Use,Use/A,P,acme,1,P,X | column 6 (Use) is neither
          bom | ragged = true | BILL/A,P,acme,1,X | column 5 is beyond the header
          bom | '' | BILL,Note/A,P,acme,2,5,/A,Q,acme,1,x | more than 5 fields
          bom | '' | BILL,Note/A,P,acme,2,x,/A,Q,acme,1,y, | 2
          bom | blank = NULL | BILL,Deleted/A,P,acme,1,NULL | 1
          certificate | '' | CERT,Remarks/A,ROW,Replaces expired certificate 4411 | 1
          certificate | '' | CERT,Remarks/A,ROW,Suspended\u00A0 | does more than describe
          certificate | '' | CERT,Remarks/A,ROW,\u200Brevoked | does more than describe
          certificate | skip.Note = old | CERT,Note/A,ROW,fine/B,ROW,old | 1
          certificate | skip.Note = old | CERT,Note/A,ROW,Withdrawn | does not list
          bom | only.Use = P, skip.Use = T | BILL,Use/A,P,acme,1,P/A,Q,acme,1,T | 1
          bom | only.Use = P, skip.Use = T | BILL,Use/A,Q,acme,1,N | Use is "N", which the mapping file does not list
          bom | only.Use = P, skip.Use = T, ignore = Use | BILL,Use/A,Q,acme,1,N | does not list
          bom | only.Use = P | BILL,Use/A,Q,acme,1,N | does not list
          bom | only.Use = P, ignore = Use | BILL,Use/A,P,acme,1,P/A,Q,acme,1,N | does not list
          bom | only.Gone = "", ignore = Gone | BILL,Gone/A,P,acme,1,/A,Q,acme,1,2020-01-01 | 1
          bom | skip.Use = T | BILL,Use/A,Q,acme,1,N | does not list
          bom | skip.Use = T | BILL,Use/A,P,acme,1,/A,Q,acme,1,T | 1
          bom | skip.part = Total | BILL/A,P,acme,1/,Total,,1 | 1
          revoked | only.Kind = final | part,standard,day,Kind/A,AS9100,2026-01-01,interim | does not list
          certificate | skip.Status = Withdrawn | CERT,Status/A,ROW,Gesperrt | does not list
          certificate | only.Status = Valid, skip.Status = Old | CERT,Status/A,ROW,Gesperrt | does not list
          site_certificate | only.Status = Valid | SITES,Status/SITE,Valid/SITE,Lapsed | line 2 has the same row
          site_certificate | only.Plant = 1, ignore = Plant | SITES,Plant/SITE,1/SITE,2 | line 2 has the same row
          site_certificate | only.Plant = 1, not_withdrawn.Plant = 2 | SITES,Plant/SITE,1/SITE,2 | 1
          site_certificate | only.Plant = 1, not_withdrawn.Plant = 2 | SITES,Plant/SITE,1/SITE,3 | line 2 has the same row
          waiver | only.State = OK | part,maker,reason,by,until,State/A,acme,r,QA,2099-01-01,Void/A,acme,r,QA,2099-01-01,OK | line 2 has the same row
          waiver | only.State = OK | part,maker,reason,by,until,State/B,acme,r,QA,2099-01-01,Void/A,acme,r,QA,2099-01-01,OK | 1
          raw | only.Type = single | part,Type/A,single/B,assembly | 1
          bom | repeated = sum, only.Alt = [1, 2] | BILL,Alt/A,P,acme,1,1/A,P,acme,1,2 | whose Alt is not "2"
          bom | repeated = sum, only.Alt = [1, 2], ignore = Alt | BILL,Alt/A,P,acme,1,1/A,P,acme,1,2 | 2
          bom | repeated = sum, only.Alt = [1, 2] | BILL,Alt,Position/A,P,acme,1,1,10/A,P,acme,1,1,20/A,Q,acme,1,2,30 | 3
          bom | repeated = sum, only.Alt = [1, 2], LEVELS | TREE,Alt/0,A,,,1/1,P,acme,1,1/1,P,acme,1,2 | whose Alt is not
          bom | repeated = sum, only.Alt = [1, 2], LEVELS | TREE,Alt/0,A,,,1/1,P,acme,1,1/0,A,,,2/1,P,acme,1,2 | 1
          bom | LEVELS, columns.per = Base | TREE,Base/0,A,,10,10/1,P,acme,40, | 1
          bom | LEVELS, columns.per = Base | TREE,Base/0,A,,10,/1,P,acme,40, | for that many
          bom | LEVELS, columns.per = Base | TREE,Base/0,A,,,10/1,P,acme,40,1 | but 10 on the product's line
          bom | LEVELS, columns.per = Base | TREE,Base/0,A,,,10/1,B,acme,10,/2,P,acme,40, | that of line 2 may hold here
          bom | LEVELS, columns.per = Base | TREE,Base/0,A,,,/1,B,acme,1,10/2,P,acme,40, | that of line 3 may hold here
          bom | LEVELS, columns.per = Base | TREE,Base/0,A,,,10/1,P,acme,40,/0,B,,,/1,P,acme,4, | 2
          bom | columns.per = Base | BILL,Base/A,P,acme,40,10/A,Q,acme,40, | that of line 2 may hold here
          bom | columns.per = Base, skip.assembly = "" | BILL,Base/,A,,,10/A,Q,acme,40, | that of line 2 may hold here
          bom | columns.per = Base, defaults.per = 1 | BILL,Base/A,P,acme,40,10/A,Q,acme,4, | 2
          bom | made.Type = E, defaults.supplier = self | BILL,Type | delete defaults.supplier
          """)
  void aLineIsTakenOnlyAsTheMappingDefines(
      String relation, String keys, String text, String outcome) throws IOException {
    String lines =
        text.replace('/', '|')
            .replace("BILL", BOM)
            .replace("TREE", "Level,part,supplier,quantity")
            .replace("CERT", CERTIFICATE)
            .replace("SITES", "holder,standard,number,issuer,issued,expires")
            .replace("SITE", "acme,AS9100,1,BSI,2024-01-01,2099-01-01")
            .replace("ROW", "AS9100,2099-01-01");
    String mapping =
        "%s { %s }".formatted(relation, keys.replace("LEVELS", "columns.level = Level"));
    Reading reading = sync(mapping, Map.of(relation, lines));
    if (outcome.matches("\\d")) {
      assertThat(reading.mistakes()).isEmpty();
      assertThat(reading.rows()).hasSize(Integer.parseInt(outcome));
    } else {
      assertThat(reading.mistakes()).contains(outcome);
    }
  }

  @Test
  void aNewValueIsRefusedOnceHoweverManyLinesHaveIt() throws IOException {
    String bill = BOM + ",Use" + "|A,P,acme,1,N".repeat(30) + "|A,P,acme,1,Z";
    assertThat(sync("bom.only.Use = P", Map.of("bom", bill)).mistakes().lines()).hasSize(2);
  }

  private static String linesToPaste(Reading refusal) {
    return refusal
        .mistakes()
        .lines()
        .filter(line -> line.matches(":0: \\w+\\.ignore = .*"))
        .map(line -> line.substring(":0: ".length()))
        .collect(joining("|"));
  }

  private Reading sync(String mapping, Map<String, String> files) throws IOException {
    var export = new Export(folder, mapping);
    for (Map.Entry<String, String> file : files.entrySet()) {
      String name = file.getKey() + ".csv";
      export =
          Set.of("vendors", "parts").contains(file.getKey())
              ? export.table(name, file.getValue())
              : export.file(name, file.getValue());
    }
    return export.sync();
  }

  private static String any(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
