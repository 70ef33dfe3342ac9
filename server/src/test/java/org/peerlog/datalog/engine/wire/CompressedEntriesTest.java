package org.peerlog.datalog.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class CompressedEntriesTest {
  private final CompressedEntries compressor = new CompressedEntries();

  @ParameterizedTest
  @ValueSource(ints = {1200, 1201, 1231, 100_000, 256 << 10})
  void aReplyThatWouldShrinkTooMuchIsPaddedToTheBound(int length) {
    var zeros = new Row(new byte[length], 0, length);
    Row compressed = compressor.compress(zeros, true);

    assertThat(compressed.length()).isBetween(length / 32, length / 32 + 8);
    assertThat(CompressedEntries.expand(compressed)).isEqualTo(zeros.bytes());
  }

  @Test
  void onlyEntriesThatNeedSeveralPacketsAreCompressed() {
    Row compressed = compressor.compress(entries(500), false);
    assertThat(compressed.length()).isLessThan(entries(500).length() / 2);
    assertThat(CompressedEntries.expand(compressed)).isEqualTo(entries(500).copy().bytes());
    assertThat(compressor.compress(entries(20), false)).isEqualTo(entries(20));
    assertThat(CompressedEntries.isCompressed(entries(20))).isFalse();
  }

  @Test
  void aFewBytesCannotStandForVeryMany() {
    var zeros = new byte[100_000];
    int mark = compressor.compress(entries(500), false).reader().getByte();
    byte[] block = LZ4Factory.safeInstance().fastCompressor().compress(zeros);
    Row bomb =
        new ByteWriter(0)
            .putByte(mark)
            .putVarint(zeros.length)
            .putRaw(block, 0, block.length)
            .asRow();

    assertThatThrownBy(() -> CompressedEntries.expand(bomb)).isInstanceOf(MalformedException.class);
    assertThat(compressor.compress(new Row(zeros, 0, zeros.length), false).length())
        .isEqualTo(zeros.length);
  }

  @Test
  void garbledBytesAreMalformedOrHaveTheLengthThatTheyClaim() {
    var random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < 3000; trial++) {
      byte[] bytes = compressor.compress(entries(100), false).copy().bytes();
      bytes[1 + random.nextInt(bytes.length - 1)] = (byte) random.nextInt();
      var garbled =
          new Row(bytes, 0, trial % 2 == 0 ? bytes.length : 1 + random.nextInt(bytes.length));
      try {
        assertThat(CompressedEntries.expand(garbled))
            .hasSize(new Row(bytes, 1, garbled.to()).reader().getInt());
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(1500);
  }

  private static Row entries(int count) {
    var out = new ByteWriter(0);
    for (int i = 0; i < count; i++) {
      WalkEntry.write(out, WalkEntry.CALL, i % 7, Row.of(Value.of("part number " + i)));
    }
    return out.asRow();
  }
}
