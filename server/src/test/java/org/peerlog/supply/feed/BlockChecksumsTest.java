package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.supply.feed.text.BlockChecksums;

class BlockChecksumsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 65_535, 65_536, 65_537, 131_072, 300_000})
  void aReaderGetsOnlyWhatWasWritten(int length) throws IOException {
    var random = new Random(length);
    var written = new byte[length];
    random.nextBytes(written);
    var checksums = new BlockChecksums();
    try (OutputStream out = checksums.recording(OutputStream.nullOutputStream())) {
      for (int at = 0, some; at < length; at += some) {
        some = Math.min(length - at, random.nextInt(100_000));
        out.write(written, at, some);
      }
    }
    assertThat(checksums.checking(new ByteArrayInputStream(written)).readAllBytes())
        .isEqualTo(written);

    byte[] flipped = written.clone();
    flipped[random.nextInt(length)] ^= 4;
    for (byte[] damaged :
        List.of(flipped, Arrays.copyOf(written, length - 1), Arrays.copyOf(written, length + 1))) {
      var read = new ByteArrayOutputStream();
      assertThatThrownBy(
              () -> checksums.checking(new ByteArrayInputStream(damaged)).transferTo(read))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(read.toByteArray()).isEqualTo(Arrays.copyOf(written, read.size()));
    }
  }
}
