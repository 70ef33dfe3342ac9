package org.peerlog.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.RefusedException;
import org.peerlog.peer.config.TextFiles;

/** Rules or a query, and where they came from, so that an error can point into them. */
public record Source(String name, String text) {
  /** A request that sends the text to a peer. */
  @FunctionalInterface
  public interface Request<T> {
    T send(String text) throws IOException;
  }

  /** Reads a file, or standard input for {@code -}. */
  public static Source read(Path file) throws IOException {
    if (!file.toString().equals("-")) {
      return new Source(file.toString(), TextFiles.read(file));
    }
    try {
      var bytes = ByteBuffer.wrap(System.in.readAllBytes());
      return new Source("input", UTF_8.newDecoder().decode(bytes).toString());
    } catch (CharacterCodingException _) {
      throw inputIsNotUtf8();
    }
  }

  public static Failure inputIsNotUtf8() {
    return Failure.badInput("cannot read standard input: it is not UTF-8 text");
  }

  /**
   * Refuses an argument or a typed line in which Java has put U+FFFD for bytes that it could not
   * decode. Taken as it is, it would name another part.
   */
  public static void checkTyped(String text) {
    if (text.indexOf('\uFFFD') >= 0) {
      throw Failure.badInput(
          "'%s' is not in this locale's encoding; give it in UTF-8, with LC_ALL=C.UTF-8"
              .formatted(text));
    }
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
