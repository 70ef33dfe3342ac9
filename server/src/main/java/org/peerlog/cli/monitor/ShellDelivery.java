package org.peerlog.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Gives a digest's text to a command on its standard input, and never as part of the command. */
record ShellDelivery(String command) implements Delivery {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** The text is in a file, since a pipe would block for as long as the command did not read. */
  @Override
  public void send(JsonNode digest, Path file) throws IOException, InterruptedException {
    Path text = Files.createTempFile("peerlog-digest", ".txt");
    try {
      Files.writeString(text, digest.path("text").asText());
      var shell = new ProcessBuilder("sh", "-c", command).inheritIO().redirectInput(text.toFile());
      shell.environment().put("PEERLOG_DIGEST_SUBJECT", digest.path("subject").asText());
      shell.environment().put("PEERLOG_DIGEST_FILE", file.toAbsolutePath().toString());
      await(shell.start());
    } finally {
      Files.delete(text);
    }
  }

  private static void await(Process process) throws IOException, InterruptedException {
    if (!process.waitFor(PATIENCE)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
      throw new IOException("the command did not end in " + PATIENCE.toMinutes() + " minutes");
    }
    if (process.exitValue() != 0) {
      throw new IOException("the command exited with " + process.exitValue());
    }
  }
}
