package org.peerlog.datalog.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PackTest {
  private static final Value[] EVERY_KIND = {
    Value.of(""),
    Value.of("é\0;".repeat(31) + "ab"),
    Value.of("é\0;".repeat(31) + "abc"),
    Value.of(-7),
    Value.of(Long.MIN_VALUE),
    requireNonNull(Numeric.parse("-0.000000000000000025")),
    requireNonNull(Date.parse("0001-01-01")),
    requireNonNull(Date.parse("9999-12-31"))
  };

  @Test
  void everyKindOfValueComesBackFromAPackThatIsValidText() {
    var pack = (Text) Pack.of(1, _ -> EVERY_KIND);
    assertThat(pack.toString().getBytes(UTF_8)).isEqualTo(pack.utf8());
    assertThat(unpack(pack.utf8())).isEqualTo(Row.of(EVERY_KIND));
  }

  @Test
  void theOrderOfTheRowsDoesNotChangeTheirPack() {
    assertThat(Pack.of(8, i -> new Value[] {EVERY_KIND[i]}))
        .isEqualTo(Pack.of(8, i -> new Value[] {EVERY_KIND[7 - i]}));
  }

  @Test
  void rowsThatDoNotFitInATextGiveTheirNumber() {
    assertThat(Pack.of(1024, _ -> new Value[] {Value.of("1234567")})).isInstanceOf(Text.class);
    assertThat(Pack.of(1025, _ -> new Value[] {Value.of("1234567")})).isEqualTo(Value.of(1025));
    assertThat(Pack.of(1024, _ -> new Value[] {Value.of(1234567)})).isEqualTo(Value.of(1024));
  }

  @Test
  void aDamagedPackIsRefusedOrGivesWellFormedValues() {
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = ((Text) Pack.of(1, _ -> EVERY_KIND)).utf8();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      if (unpack(bytes) instanceof Row row) {
        assertThat(Row.of(row.values())).isEqualTo(row);
      } else {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(1000);
  }

  private static @Nullable Row unpack(byte[] bytes) {
    var row = new Row(bytes, 0, bytes.length);
    return Pack.unpack(row, new ByteWriter(1)) ? row : null;
  }
}
