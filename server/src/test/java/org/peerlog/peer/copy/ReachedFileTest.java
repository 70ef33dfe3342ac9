package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.peer.replication.Position;
import org.peerlog.peer.replication.Reached;

class ReachedFileTest {
  @Test
  void aNoteOfRelease030CountsAndItCanReadOurs(@TempDir Path folder) throws IOException {
    var earlier = ByteBuffer.allocate(76);
    LongStream.of(1, 2, 3, 4, 5, 6, 7, 0, 8).forEach(earlier::putLong);
    var checksum = new CRC32C();
    checksum.update(earlier.array(), 0, earlier.position());
    Files.write(folder.resolve("acme"), earlier.putInt((int) checksum.getValue()).array());

    try (var file = new ReachedFile(folder, "acme")) {
      assertThat(file.read()).isEqualTo(signedAt(0));
      file.write(signedAt(9));
      assertThat(file.read()).isEqualTo(signedAt(9));
    }
    assertThat(Arrays.copyOf(Files.readAllBytes(folder.resolve("acme")), 76))
        .isEqualTo(earlier.array());
  }

  @Test
  void aDamagedTimeOfSignatureGivesNothingUp(@TempDir Path folder) throws IOException {
    try (var file = new ReachedFile(folder, "acme")) {
      file.write(signedAt(9));
      byte[] bytes = Files.readAllBytes(folder.resolve("acme"));
      bytes[78] ^= 1;
      Files.write(folder.resolve("acme"), bytes);

      assertThat(file.read()).isEqualTo(signedAt(0));
    }
  }

  private static Reached signedAt(long millis) {
    return new Reached(new Position(1, 2), new Position(3, 4), 5, 6, new Forgotten(7, 8), millis);
  }
}
