package org.peerlog.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.RefusedException;
import org.peerlog.config.TextFiles;

/** Rules or a query, and where they came from, so that an error can point into them. */
public record Source(String name, String text) {
  /** A request that sends the text to a peer. */
  @FunctionalInterface
  public interface Request<T> {
    T send(String text) throws IOException;
  }

  /** Reads a file, or standard input for {@code -}. */
  public static Source read(Path file) throws IOException {
    return file.toString().equals("-")
        ? new Source("input", new String(System.in.readAllBytes(), UTF_8))
        : new Source(file.toString(), TextFiles.read(file));
  }

  /** Sends the text, and turns a refusal that has a place into an error that shows the place. */
  public <T> T send(Request<T> request) throws IOException {
    try {
      return request.send(text);
    } catch (RefusedException e) {
      if (e.line().isEmpty()) {
        throw e;
      }
      throw errorAt(
          (int) e.line().getAsLong(), (int) e.column().orElse(1), String.valueOf(e.getMessage()));
    }
  }

  public Failure errorAt(int line, int column, String problem) {
    String quoted = text.lines().skip(Math.max(0, line - 1)).findFirst().orElse("");
    return Failure.badInput(
        "%s:%d:%d: %s\n    %s\n    %s^"
            .formatted(
                name,
                line,
                column,
                problem,
                quoted.replace('\t', ' '),
                " ".repeat(Math.max(0, column - 1))));
  }
}
