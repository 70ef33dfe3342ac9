package org.peerlog.peer.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.peer.process.OpenFiles;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.slf4j.LoggerFactory;

/** The descriptors that are used up are those of another process. */
@EnabledOnOs(OS.LINUX)
class NoDescriptorsTest {
  @Test
  void aNoteThatCannotBeOpenedForNowIsKept(@TempDir Path root) throws Exception {
    var folder = new StoreFolder(root, new StoreHealth(root));
    folder.writeMetadata(new byte[] {1});
    folder.writeNote(new byte[] {7});

    var command =
        new ProcessBuilder(
            "sh",
            "-c",
            "ulimit -n 512 && LC_ALL=C exec \"$@\"",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-cp",
            System.getProperty("java.class.path"),
            Child.class.getName(),
            root.toString());
    Process child = command.redirectErrorStream(true).start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);

    assertThat(folder.recoverNote()).as(output).containsExactly(7);
    assertThat(output).contains("refused for a shortage: true");
  }

  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws IOException {
      Path root = Path.of(arguments[0]);
      var folder = new StoreFolder(root, new StoreHealth(root));
      // These load the classes that are needed below, which takes descriptors too.
      var _ = folder.recoverNote();
      LoggerFactory.getLogger(Child.class).warn("short so far: {}", OpenFiles.isShortage(""));

      var held = new ArrayList<FileInputStream>();
      String outcome = "read";
      try {
        // The JVM opens files of its own now and then, so one may come free after the first try.
        for (int attempt = 0; attempt < 100; attempt++) {
          useUpDescriptors(held);
          var _ = folder.recoverNote();
        }
      } catch (IOException e) {
        for (FileInputStream each : held) {
          each.close();
        }
        outcome = "refused for a shortage: " + OpenFiles.isShortage(e.getMessage());
      }
      System.out.println(outcome);
    }

    private static void useUpDescriptors(List<FileInputStream> held) {
      try {
        while (true) {
          held.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException _) {
        // None is left.
      }
    }
  }
}
