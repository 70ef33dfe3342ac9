package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.engine.path.Call;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.Link;
import org.peerlog.datalog.engine.path.LinkKey;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class HintsFileTest {
  private static final Goal SOURCE =
      new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);
  private static final Link LINK =
      new Link(
              new LinkKey(7, 1, 2),
              call(1, "wing"),
              Map.of(call(2, "spar"), new LinkKey(8, 3, 4)),
              2,
              Row.EMPTY,
              3,
              5)
          .withPath(List.of(new SubgoalId(2, 8)));

  /** Answers rest on a link's successors, so a file with one wrong bit must not be believed. */
  @Test
  void linksSurviveARestartUnlessTheFileIsDamaged(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("paths");
    var hints = new Hints(PathSettings.of(1 << 20, 12), new byte[] {1}, () -> 0);
    var saved = new HintsFile(file, hints);
    hints.keep(LINK);
    saved.close();
    assertThat(linksIn(file)).containsExactly(LINK);

    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at += 7) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 1;
      assertThat(linksIn(Files.write(file, flipped))).isEmpty();
      assertThat(linksIn(Files.write(file, Arrays.copyOf(whole, at)))).isEmpty();
    }
  }

  @Test
  void aLargeFileIsWrittenSoonIfItGrowsAndSeldomIfAFewLinksChange(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("paths");
    var hints = new Hints(PathSettings.of(1 << 30, 12), new byte[] {1}, () -> 0);
    try (var saved = new HintsFile(file, hints)) {
      for (int id = 0; id < 50_000; id++) {
        hints.keep(
            new Link(new LinkKey(id, 1, 2), call(1, "p" + id), Map.of(), 0, Row.EMPTY, 3, 5));
      }
      saved.saveIfDue();
      assertThat(Files.deleteIfExists(file)).isTrue();

      int writesInAnHour = 0;
      for (int look = 0; look < 120; look++) {
        hints.keep(LINK);
        saved.saveIfDue();
        writesInAnHour += Files.deleteIfExists(file) ? 1 : 0;
      }
      assertThat(writesInAnHour).isBetween(1, 6);
    }
  }

  @Test
  void aFileWithoutKeysIsIgnored(@TempDir Path folder) throws IOException {
    var secretAndNoSweeps = new byte[Long.BYTES + 1];
    var crc = new CRC32C();
    crc.update(2);
    crc.update(secretAndNoSweeps);
    var file = ByteBuffer.allocate(secretAndNoSweeps.length + Integer.BYTES);
    file.put(secretAndNoSweeps).putInt((int) crc.getValue());
    assertThat(linksIn(Files.write(folder.resolve("paths"), file.array()))).isEmpty();
  }

  private static List<Link> linksIn(Path file) {
    var hints = new Hints(PathSettings.of(1 << 20, 12), new byte[] {2}, () -> 0);
    new HintsFile(file, hints).close();
    return hints.links();
  }

  private static Call call(int peer, String part) {
    return new Call(peer, SOURCE, Row.of(Value.of(part)));
  }
}
