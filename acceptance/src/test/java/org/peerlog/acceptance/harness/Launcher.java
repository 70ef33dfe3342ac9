package org.peerlog.acceptance.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code ./peerlog} as a user would, on the jar that this build has made. */
public final class Launcher {
  public static final Path ROOT =
      Path.of(System.getProperty("peerlog.root", "..")).toAbsolutePath().normalize();

  /** The launcher's folder. CI may name the unpacked release, whose training speeds each start. */
  public static final Path INSTALLED =
      Path.of(System.getProperty("peerlog.installed", ROOT.toString()));

  /**
   * Tests are short, and several nodes share few cores, so start-up matters more than peak speed.
   */
  public static final String QUICK_START =
      "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx768m -XX:ActiveProcessorCount=2";

  private static final long TIMEOUT_MINUTES = 5;

  /** How a command ended, and what it printed. */
  public record Result(int exitCode, String out, String err) {
    @CanIgnoreReturnValue
    public Result expect(int code) {
      assertThat(exitCode).as("the exit code, after%n%s%s", out, err).isEqualTo(code);
      assertThat(err).doesNotContain("\tat ", "WARNING", "Exception");
      return this;
    }
  }

  private Launcher() {}

  /** Arguments are turned to text, so paths and numbers may be given as they are. */
  public static ProcessBuilder command(Object... arguments) {
    var words = new ArrayList<>(List.of(INSTALLED.resolve("peerlog").toString()));
    for (Object argument : arguments) {
      words.add(argument.toString());
    }
    var builder = new ProcessBuilder(words);
    builder.environment().keySet().removeIf(name -> name.startsWith("PEERLOG_"));
    builder.environment().put("PEERLOG_NO_BUILD", "1");
    builder.environment().put("PEERLOG_NO_TRAINING", "1");
    builder.environment().put("PEERLOG_JAVA_OPTS", QUICK_START);
    return builder;
  }

  public static Result run(Object... arguments) throws IOException, InterruptedException {
    return run(command(arguments));
  }

  public static Result run(ProcessBuilder command) throws IOException, InterruptedException {
    Path out = Files.createTempFile("peerlog-", ".out");
    Path err = Files.createTempFile("peerlog-", ".err");
    Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      process.getOutputStream().close();
      assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES))
          .as("%s ends", command.command())
          .isTrue();
      return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroyForcibly();
      Files.delete(out);
      Files.delete(err);
    }
  }
}
