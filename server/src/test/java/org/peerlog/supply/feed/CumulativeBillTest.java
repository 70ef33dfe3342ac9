package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An indented bill with quantities for the whole product gives the rows of the plain one. */
class CumulativeBillTest {
  private static final String LEVELS = "bom { columns.level = level, defaults.supplier = self }|";
  private static final String CUMULATIVE = LEVELS + "bom.cumulative = true";
  private static final String TOP = "level,part,quantity|0,DOOR,1|";

  private final Path folder;

  CumulativeBillTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void bothWaysOfWritingABillGiveTheSameRows() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      var plain = new StringBuilder(TOP);
      var whole = new StringBuilder(TOP);
      explode(seed, "P", 1, BigDecimal.ONE, plain, whole);
      Export.Reading expected = read(LEVELS, plain.toString());
      assertThat(expected.mistakes()).isEmpty();
      assertThat(read(CUMULATIVE, whole.toString())).as("seed %d", seed).isEqualTo(expected);
    }
  }

  /** A part's lines follow from its name, so it has the same ones wherever it is used. */
  private static void explode(
      int seed,
      String assembly,
      int level,
      BigDecimal count,
      StringBuilder plain,
      StringBuilder whole) {
    var random = new Random(31L * seed + assembly.hashCode());
    for (int line = 0, lines = level > 4 ? 0 : random.nextInt(1, 4); line < lines; line++) {
      String part = "P" + level + "_" + line;
      BigDecimal each = BigDecimal.valueOf(random.nextInt(1, 40), random.nextInt(3));
      plain.append("%d,%s,%s|".formatted(level, part, each.toPlainString()));
      whole.append("%d,%s,%s|".formatted(level, part, each.multiply(count).toPlainString()));
      explode(seed, part, level + 1, each.multiply(count), plain, whole);
    }
  }

  @Test
  void aQuantityThatIsNoMultipleOfItsAssemblysIsRefused() throws IOException {
    assertThat(read(CUMULATIVE, TOP + "1,HINGE,3|2,PIN,1|").mistakes()).contains(":4: 1 for 3 of");
    assertThat(read(CUMULATIVE, TOP + "1,HINGE,0|2,PIN,0|").mistakes()).contains(":4: 0 for 0 of");
  }

  @Test
  void itNeedsLevelsAndNoOtherDivisor() throws IOException {
    assertThat(read("bom.cumulative = true", TOP).mistakes()).contains("cumulative is only for");
    assertThat(read(CUMULATIVE + "|bom.columns.per = base", TOP).mistakes()).contains("and no per");
  }

  private Export.Reading read(String mapping, String bill) throws IOException {
    return new Export(folder, mapping).file("bom.csv", bill).sync();
  }
}
