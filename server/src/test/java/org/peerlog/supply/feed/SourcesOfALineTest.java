package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bill's line reaches every source that the table of parts gives it, or is refused. */
class SourcesOfALineTest {
  private static final List<String> SUPPLIERS = List.of("rivet-co", "bolt-co", "Alder");

  private final Path folder;

  SourcesOfALineTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void noSourceIsLeftOut() throws IOException {
    int withSeveral = 0;
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      String named = random.nextBoolean() ? "" : SUPPLIERS.get(random.nextInt(3));
      var table = new StringBuilder("part,supplier,maker_part|");
      List<String> expected = new ArrayList<>();
      int outsiders = 0;
      for (int i = 0, sources = random.nextInt(1, 4); i < sources; i++) {
        String supplier = i == 0 && !named.isEmpty() ? named : SUPPLIERS.get(random.nextInt(3));
        table.append("500,%s,M%d|".formatted(supplier, i).repeat(random.nextInt(1, 3)));
        outsiders += supplier.equals("Alder") ? 1 : 0;
        if (named.isEmpty() || named.equals(supplier)) {
          expected.add("bom DOOR M%d %s 4".formatted(i, supplier));
        }
      }
      boolean isIndented = random.nextBoolean();
      Export.Reading reading =
          new Export(
                  folder, "parts = makers.csv|" + (isIndented ? "bom.columns.level = level" : ""))
              .table("makers.csv", table.toString())
              .file(
                  "bom.csv",
                  (isIndented
                          ? "level,part,supplier,quantity|0,DOOR,,|1,500,%s,4|"
                          : "assembly,part,supplier,quantity|DOOR,500,%s,4|")
                      .formatted(named))
              .sync();
      if (outsiders > 1 || (outsiders > 0 && named.isEmpty() && expected.size() > 1)) {
        assertThat(reading.mistakes()).as("seed %d", seed).contains("give each a line of its own");
      } else {
        assertThat(reading.rows()).as("seed %d: %s", seed, reading).isEqualTo(expected);
        assertThat(reading.remarks().contains("every source of 500"))
            .isEqualTo(expected.size() > 1);
        withSeveral += expected.size() > 1 ? 1 : 0;
      }
    }
    assertThat(withSeveral).isGreaterThan(30);
  }

  @Test
  void aLineForALaterDayNotesEachSource() throws IOException {
    assertThat(
            twoSources("bom.columns.valid_from = from")
                .file("bom.csv", "assembly,part,quantity,from|DOOR,500,4,2030-01-01|")
                .sync()
                .rows())
        .containsExactly(
            "coming_line DOOR BOLT rivet-co 2030-01-01",
            "coming_line DOOR PIN rivet-co 2030-01-01");
  }

  @Test
  void aWaiverMustSayWhichSourceItIsFor() throws IOException {
    assertThat(
            twoSources("")
                .file("waiver.csv", "part,maker,reason,by,until|500,rivet-co,ok,Dana,2030-01-01|")
                .sync()
                .mistakes())
        .contains("several for 500: BOLT from rivet-co, PIN from rivet-co");
  }

  private Export twoSources(String keys) throws IOException {
    return new Export(folder, "parts = makers.csv|" + keys)
        .table("makers.csv", "part,supplier,maker_part|500,rivet-co,BOLT|500,rivet-co,PIN|");
  }
}
