package org.peerlog.acceptance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.Ports;

/** Follows docs/join.md over TLS, with a folder for each machine. Both hosts are this one. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class JoinGuideIT {
  private static final Pattern COMMAND = Pattern.compile("(\\w+)\\$ (.*)");
  private static final Pattern COPY = Pattern.compile("# (\\w+) sends (\\S+) to (\\w+), as (\\S+)");

  @TempDir Path scratch;
  private final int port = Ports.free(4);
  private final Map<String, Process> running = new HashMap<>();
  private String variables = "";

  @AfterEach
  void stop() {
    running.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void aMemberJoinsInFourCommandsAndFiveCopies() throws Exception {
    Files.writeString(
        scratch.resolve("hosts"), "127.0.0.1 localhost a.acme.example b.acme.example\n");
    type("admin", "peerlog authority init consortium");
    variables = "KEY=" + find("admin", "[0-9a-f]{64}") + "\n";

    List<String> guide = Files.readAllLines(Launcher.ROOT.resolve("docs/join.md"));
    for (String line : guide) {
      if (COMMAND.matcher(line) instanceof Matcher command && command.matches()) {
        follow(command.group(1), command.group(2));
      } else if (COPY.matcher(line) instanceof Matcher copy && copy.matches()) {
        mail(copy.group(1) + "/" + copy.group(2), copy.group(3) + "/" + copy.group(4));
      }
    }

    assertThat(printed("owner")).contains("acme-a", "acme-b").endsWith("All is well with acme.\n");
    assertThat(guide).filteredOn(COPY.asMatchPredicate()).hasSize(5);
    assertThat(guide).filteredOn(line -> line.matches("\\w+\\$ peerlog (?!status).*")).hasSize(4);
  }

  private void follow(String machine, String command) throws Exception {
    if (command.startsWith("export")) {
      assertThat(requireNonNull(running.get(machine)).waitFor()).as(printed(machine)).isZero();
      variables += "TOKEN=" + find(machine, "plg_\\S+") + "\n";
      variables +=
          command.replaceFirst(":7400", ":" + port).replace(":7400", ":" + (port + 2)) + "\n";
    } else if (command.startsWith("peerlog join")) {
      type(machine, command + " --port " + (machine.equals("a") ? port : port + 2));
    } else if (command.startsWith("peerlog owner join")) {
      type(machine, command);
      requireNonNull(running.get(machine)).destroyForcibly().waitFor();
      type(machine, command);
    } else {
      if (command.contains("admit")) {
        aReplyFromAnotherAuthorityIsRefused();
      }
      type(machine, command);
    }
  }

  private void aReplyFromAnotherAuthorityIsRefused() throws Exception {
    type("admin", "peerlog authority init other");
    type("admin", "peerlog authority admit other acme.txt");
    mail("admin/other/replies/acme-a/welcome.txt", "a/node/welcome.txt");
    awaitWords("a", "is not from the authority");
    assertThat(scratch.resolve("a/node/node.pem")).doesNotExist();
  }

  /** Returns when the command has ended well, or is waiting. It must have said the next step. */
  private void type(String machine, String command) throws Exception {
    ProcessBuilder shell =
        Launcher.command()
            .command("bash", "-c", variables + "exec " + command)
            .directory(Files.createDirectories(scratch.resolve(machine)).toFile())
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve(machine + ".out").toFile());
    shell
        .environment()
        .merge("PATH", Launcher.INSTALLED + File.pathSeparator, (old, root) -> root + old);
    String hosts = " -Djdk.net.hosts.file=" + scratch.resolve("hosts");
    shell.environment().merge("PEERLOG_JAVA_OPTS", hosts, String::concat);
    running.put(machine, shell.start());
    awaitWords(machine, "Waiting until");
    assertThat(printed(machine)).containsAnyOf("Next, ", "All is well");
  }

  private void awaitWords(String machine, String words) throws Exception {
    Process process = requireNonNull(running.get(machine));
    while (!printed(machine).contains(words)) {
      if (process.waitFor(100, TimeUnit.MILLISECONDS)) {
        assertThat(process.exitValue()).as(printed(machine)).isZero();
        return;
      }
    }
  }

  /** As a mail program may, it changes the ends of the lines. */
  private void mail(String from, String to) throws IOException {
    Files.createDirectories(scratch.resolve(to).getParent());
    Files.writeString(
        scratch.resolve(to), Files.readString(scratch.resolve(from)).replaceAll("\r?\n", "\r\n"));
  }

  private String printed(String machine) throws IOException {
    return Files.readString(scratch.resolve(machine + ".out"));
  }

  private String find(String machine, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(printed(machine))
        .results()
        .findFirst()
        .orElseThrow()
        .group();
  }
}
