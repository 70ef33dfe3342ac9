package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.Ports;

/** Types a guide's commands into one shell, which must print what the guide shows. */
@Tag("long")
class TutorialIT {
  private static final Pattern SESSION = Pattern.compile("(?s)```console\n(.*?)```");

  @ParameterizedTest
  @ValueSource(strings = {"tutorial", "feed", "audit", "language"})
  void everyCommandPrintsWhatTheGuideShows(String guide, @TempDir Path scratch) throws Exception {
    Path docs = Launcher.ROOT.resolve("docs");
    List<String> shown =
        SESSION
            .matcher(Files.readString(docs.resolve(guide + ".md")))
            .results()
            .flatMap(block -> block.group(1).lines())
            .toList();
    assertThat(shown).contains("$ peerlog cluster down consortium");

    var script = new StringBuilder("exec 2>&1; cp -r \"$1\"/. .\n");
    String port = " --base-port " + Ports.free(8);
    for (String line : shown) {
      if (line.startsWith("$ ")) {
        // Showing a command must not disturb the exit code of the one before.
        script.append("code=$?; cat <<'SHOWN'\n" + line + "\nSHOWN\n(exit $code)\n");
        script.append(line.substring(2) + (line.contains("cluster init") ? port : "") + "\n");
      }
    }
    ProcessBuilder shell =
        Launcher.command()
            .command("bash", "-c", script.toString(), guide, docs.resolve(guide).toString())
            .directory(scratch.toFile());
    shell
        .environment()
        .merge("PATH", Launcher.INSTALLED + File.pathSeparator, (old, root) -> root + old);
    shell.environment().merge("PEERLOG_JAVA_OPTS", " -Dpeerlog.terminals=1", String::concat);
    try {
      String printed = Launcher.run(shell).out();
      assertThat(steady(printed)).isEqualTo(steady(String.join("\n", shown)));
    } finally {
      Launcher.run("cluster", "down", scratch.resolve("consortium"));
    }
  }

  /** Leaves out what differs from run to run. */
  private static String steady(String text) {
    return text.replaceAll("\\d+ ms", "_ ms")
        .replaceAll("[-\\d]{10}T[:.\\d]+Z", "_")
        .replaceAll("sha256:\\p{XDigit}+", "sha256:_")
        .strip();
  }
}
