package org.peerlog.peer.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.release.VersionRange;

class DiskFormatTest {
  @TempDir Path folder;

  private DiskFormat releaseWriting(int oldest, int newest) {
    return new DiskFormat(folder, new VersionRange(oldest, newest));
  }

  @Test
  void aNewReleaseKeepsTheFormatAndCanBeTakenBack() {
    assertThat(releaseWriting(4, 4).forStart()).isEqualTo(4);
    assertThat(releaseWriting(4, 5).forStart()).isEqualTo(4);
    assertThat(releaseWriting(4, 4).forStart()).isEqualTo(4);
  }

  @Test
  void aConfirmedFormatKeepsTheReleaseBeforeFromStarting() {
    releaseWriting(4, 5).confirm();
    assertThat(releaseWriting(4, 5).forStart()).isEqualTo(5);
    assertThatThrownBy(releaseWriting(4, 4)::forStart).hasMessageContaining("run the newer");
    assertThatThrownBy(releaseWriting(4, 4)::confirm).hasMessageContaining("run the newer");
    assertThat(releaseWriting(4, 5).confirmed()).isEqualTo(5);
  }

  @Test
  void aReleaseThatCannotKeepTheFormatWaitsForConfirmation() {
    assertThat(releaseWriting(4, 4).forStart()).isEqualTo(4);
    assertThatThrownBy(releaseWriting(5, 5)::forStart).hasMessageContaining("--confirm");
    releaseWriting(5, 5).confirm();
    assertThat(releaseWriting(5, 5).forStart()).isEqualTo(5);
  }

  @Test
  void aDamagedFileConfirmsNothing() throws IOException {
    Files.write(folder.resolve("disk-format"), new byte[] {0, -1});
    assertThat(releaseWriting(4, 5).forStart()).isEqualTo(4);
  }
}
