package org.peerlog.cli.output;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import org.peerlog.client.RefusedException;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.trust.TrustException;
import org.peerlog.supply.sbom.BadDocumentException;

/** Ends a command with a message for a person and an exit code for a script. */
public final class Failure extends RuntimeException {
  private final int exitCode;

  public Failure(int exitCode, String message) {
    super(message, null, false, false);
    this.exitCode = exitCode;
  }

  public static Failure badInput(String message) {
    return new Failure(Exit.BAD_INPUT, message);
  }

  public static Failure of(Throwable problem) {
    String message = String.valueOf(problem.getMessage());
    return switch (problem) {
      case Failure failure -> failure;
      case UncheckedIOException e when e.getCause() != null -> of(e.getCause());
      case RefusedException e -> new Failure(exitCodeFor(e), message);
      case NoSuchFileException _ -> badInput(message + ": there is no such file or folder");
      case AccessDeniedException _ -> badInput(message + ": permission is denied");
      case BadDocumentException _, ConfigException _, TrustException _, FileNotFoundException _ ->
          badInput(message);
      case OutOfMemoryError _ -> new Failure(Exit.FAILED, MemoryAlarm.MESSAGE);
      case IOException _ -> new Failure(Exit.FAILED, message);
      default -> bug(problem);
    };
  }

  public int exitCode() {
    return exitCode;
  }

  /** Prints the message, and returns the exit code. */
  public int report() {
    Screen.note("peerlog: " + getMessage());
    return exitCode;
  }

  private static int exitCodeFor(RefusedException refusal) {
    return switch (refusal.status()) {
      case 400, 404, 413 -> Exit.BAD_INPUT;
      case 429 -> Exit.BUSY;
      default -> Exit.FAILED;
    };
  }

  private static Failure bug(Throwable problem) {
    // PEERLOG_DEBUG adds the stack trace, which is of no use to a user and so is off. Set it to
    // report a fault. There is no gain to measure, and no journal entry.
    if (System.getenv("PEERLOG_DEBUG") != null) {
      problem.printStackTrace(Screen.ERR);
    }
    return new Failure(
        Exit.FAILED, "a fault in Peerlog itself: " + problem + "\nPEERLOG_DEBUG=1 shows where.");
  }
}
