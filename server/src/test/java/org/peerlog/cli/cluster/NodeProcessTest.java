package org.peerlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  @Test
  void aReusedPidIsNotTakenForTheNode(@TempDir Path root) throws IOException {
    Path mine = Files.createDirectory(root.resolve("n0"));
    Path other = Files.createDirectory(root.resolve("n1"));
    Process process =
        new ProcessBuilder("bash", "-c", "echo; read", "node", "n0")
            .directory(root.toFile())
            .start();
    try {
      assertThat(process.getInputStream().read()).isEqualTo('\n');
      Files.writeString(mine.resolve("pid"), process.pid() + "\n");
      Files.writeString(other.resolve("pid"), process.pid() + "\n");

      assertThat(NodeProcess.running(mine)).contains(process.toHandle());
      assertThat(NodeProcess.running(other)).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void aNodeIsFoundBeforeItHasWrittenItsPidAndAfterItsFolderIsRenamed(@TempDir Path root)
      throws IOException {
    Path folder = Files.createDirectory(root.resolve("n0"));
    Process node = start(folder, "peerlog");
    Process stranger = start(folder, "grep");
    try {
      assertThat(NodeProcess.allOf(List.of(folder))).containsExactly(node.toHandle());

      Files.writeString(folder.resolve("pid"), node.pid() + "\n");
      Path renamed = Files.move(folder, root.resolve("renamed"));
      assertThat(NodeProcess.allOf(List.of(renamed))).containsExactly(node.toHandle());
    } finally {
      node.destroyForcibly();
      stranger.destroyForcibly();
    }
  }

  private static Process start(Path folder, String program) throws IOException {
    String script = "exec 3> \"$2/lock\"; echo; read";
    Process process =
        new ProcessBuilder("bash", "-c", script, program, "node", folder.toString()).start();
    assertThat(process.getInputStream().read()).isEqualTo('\n');
    return process;
  }
}
