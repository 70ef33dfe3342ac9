package org.peerlog.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jline.reader.Candidate;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Feeds a {@link ShellSession} from a line editor, or from a script on standard input. */
@Command(
    name = "shell",
    description = "Ask one query after another, with history and completion.",
    abbreviateSynopsis = true,
    sortOptions = false)
public final class ShellCommand implements Callable<Integer> {
  private static final Path HISTORY = Path.of(System.getProperty("user.home"), ".peerlog_history");

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    long version = peer.status().version();
    var shellSession = new ShellSession(peer);
    if (!Screen.inIsTerminal()) {
      try {
        return runScript(shellSession);
      } catch (CharacterCodingException _) {
        throw Source.inputIsNotUtf8();
      }
    }
    Screen.note(
        "%s is at version %d. Type a query, like ?- part(P).  \\help says more; Ctrl-D leaves."
            .formatted(peer.peer(), version));
    try (Terminal terminal = TerminalBuilder.builder().system(true).dumb(true).build()) {
      converse(shellSession, terminal, peer.peer() + "> ");
    }
    return Exit.OK;
  }

  private static void converse(ShellSession shellSession, Terminal terminal, String prompt) {
    LineReader editor =
        LineReaderBuilder.builder()
            .terminal(terminal)
            .parser(new Statements())
            .completer((_, _, candidates) -> complete(shellSession, candidates))
            .variable(LineReader.HISTORY_FILE, HISTORY)
            .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
            .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
            .build();
    // Ctrl-C hangs up on a running query, which cancels it at every peer.
    Thread asker = Thread.currentThread();
    terminal.handle(Terminal.Signal.INT, _ -> asker.interrupt());
    while (!shellSession.isOver()) {
      try {
        String line = editor.readLine(prompt);
        Source.checkTyped(line);
        shellSession.hear(line);
      } catch (Failure e) {
        Screen.note("peerlog: " + e.getMessage());
      } catch (UserInterruptException _) {
        // Ctrl-C at the prompt drops the line.
      } catch (EndOfFileException _) {
        return;
      }
      Thread.interrupted();
    }
  }

  private static void complete(ShellSession shellSession, List<Candidate> candidates) {
    for (String word : shellSession.vocabulary()) {
      candidates.add(new Candidate(word, word, null, null, null, null, word.startsWith("\\")));
    }
  }

  /** Stops at the first statement that does not give a complete answer, with its exit code. */
  private static int runScript(ShellSession shellSession) throws IOException {
    var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8.newDecoder()));
    var statement = new StringBuilder();
    for (String line; !shellSession.isOver() && (line = lines.readLine()) != null; ) {
      statement.append(line).append('\n');
      if (Statements.isFinished(statement.toString())) {
        int code = shellSession.hear(statement.toString());
        if (code != Exit.OK) {
          return code;
        }
        statement.setLength(0);
      }
    }
    return shellSession.hear(statement.toString());
  }
}
