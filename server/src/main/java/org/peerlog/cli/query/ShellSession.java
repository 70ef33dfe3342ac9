package org.peerlog.cli.query;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.audit.AuditRecord;
import org.peerlog.cli.input.Durations;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Format;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;
import picocli.CommandLine.TypeConversionException;

/** The shell's commands, and what it remembers between them. */
final class ShellSession {
  private static final String HELP =
      """
      ?- body.                a query; rules of its own may come first, over several lines
      \\why COLUMN=VALUE ...   the proof of a row in the last answer
      \\explain                the last query's plan, and the work at each peer
      \\record FILE            save the last answer as an audit record
      \\rules                  this peer's program (for its owner)
      \\format table|csv|json  how to print answers
      \\deadline 10s           how long to wait for other peers
      \\today 2027-04-04       ask as if on that day; with no date, on the real one
      \\help                   this list
      \\quit                   leave, as Ctrl-D does\
      """;

  private static final Pattern COMMAND = Pattern.compile("\\\\[a-z]+");
  private static final Pattern RELATION = Pattern.compile("\\b[a-z]\\w*(?=[(@])");

  private record Asked(Source source, Query query, Answer answer) {}

  private final PeerClient peer;
  private final Set<String> vocabulary =
      new TreeSet<>(List.of("not", "self", "today", "order", "limit", "count", "sum"));
  private Format format = Format.suitable();
  private Duration deadline = Query.DEFAULT_DEADLINE;
  private @Nullable LocalDate today;
  private @Nullable Asked last;
  private boolean isOver;

  ShellSession(PeerClient peer) {
    this.peer = peer;
    learn(COMMAND, HELP);
    try {
      learn(RELATION, peer.rules());
    } catch (IOException _) {
      // An auditor may not read the rules; the shell then learns names from queries that work.
    }
  }

  /** The words worth completing. */
  Set<String> vocabulary() {
    return vocabulary;
  }

  boolean isOver() {
    return isOver;
  }

  /** Runs one query or command, reports any error, and returns the exit code it would have. */
  @CanIgnoreReturnValue
  int hear(String statement) {
    try {
      if (Statements.isEmpty(statement)) {
        return Exit.OK;
      }
      return statement.strip().startsWith("\\")
          ? obey(Statements.arguments(statement))
          : ask(statement);
    } catch (TypeConversionException e) {
      return Failure.badInput(String.valueOf(e.getMessage())).report();
    } catch (IOException | RuntimeException e) {
      return Failure.of(e).report();
    }
  }

  private int ask(String text) throws IOException {
    last = null;
    var source = new Source("query", text);
    Query query = Query.of(text).within(deadline).on(today).signed();
    Answer answer = source.send(_ -> Verdicts.await(peer, query));
    Verdict verdict = Verdicts.require(answer.outcome());
    last = new Asked(source, query, answer);
    learn(RELATION, text);
    vocabulary.addAll(answer.columns());
    vocabulary.addAll(verdict.versions().keySet());
    format.print(Screen.OUT, answer.columns(), Rows.inOrder(answer), verdict);
    return Verdicts.report(verdict);
  }

  private int obey(List<String> words) throws IOException {
    switch (words.getFirst()) {
      case "\\why" -> {
        return why(words.subList(1, words.size()));
      }
      case "\\explain" -> {
        ExplainCommand.printPlan(peer, last().source, last().query);
        return ExplainCommand.printWork(peer, last().query);
      }
      case "\\record" ->
          AuditRecord.of(peer.peer(), last().query, last().answer).write(Path.of(argument(words)));
      case "\\rules" -> Screen.say(peer.rules().stripTrailing());
      case "\\format" -> format = formatNamed(argument(words));
      case "\\deadline" -> deadline = Durations.parse(argument(words));
      case "\\today" -> today = words.size() == 1 ? null : QueryOptions.date(argument(words));
      case "\\help" -> Screen.say(HELP);
      case "\\quit", "\\q" -> isOver = true;
      default ->
          throw Failure.badInput("there is no " + words.getFirst() + "; \\help lists commands");
    }
    return Exit.OK;
  }

  private int why(List<String> conditions) throws IOException {
    var wanted = new LinkedHashMap<String, String>();
    for (String condition : conditions) {
      String[] sides = condition.split("=", 2);
      if (sides.length < 2) {
        throw Failure.badInput("pick a row by a column, like \\why Part=" + condition);
      }
      wanted.put(sides[0], sides[1]);
    }
    return WhyCommand.prove(peer, last().query, last().answer, wanted);
  }

  private Asked last() {
    if (last == null) {
      throw Failure.badInput("ask a query first");
    }
    return last;
  }

  private void learn(Pattern words, String text) {
    words.matcher(text).results().forEach(found -> vocabulary.add(found.group()));
  }

  private static Format formatNamed(String name) {
    return Stream.of(Format.values())
        .filter(format -> format.toString().equals(name))
        .findAny()
        .orElseThrow(() -> Failure.badInput("the formats are table, csv and json"));
  }

  private static String argument(List<String> words) {
    if (words.size() != 2) {
      throw Failure.badInput(words.getFirst() + " takes one argument; see \\help");
    }
    return words.getLast();
  }
}
