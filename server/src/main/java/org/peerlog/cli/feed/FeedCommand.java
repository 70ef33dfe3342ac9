package org.peerlog.cli.feed;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.input.Declarations;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Progress;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Check;
import org.peerlog.client.Load;
import org.peerlog.client.LoadReport;
import org.peerlog.client.LoadWriter;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Section;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.csv.BoughtParts;
import org.peerlog.supply.feed.csv.Feed;
import org.peerlog.supply.feed.csv.FeedFiles;
import org.peerlog.supply.feed.csv.Notes;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * What {@code load} and {@code sync} share: they stream all their files to a peer in one request.
 *
 * <p>Invariant: the request is ended only if every file was read to its end with no mistake. The
 * peer changes nothing for a request that was not ended.
 */
abstract class FeedCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "Each goes to the relation of its name: bom.csv to bom. Use - for standard input.")
  List<Path> files = List.of();

  @Option(
      names = "--dry-run",
      order = 1,
      description = "Change nothing. List what would change, and what would surprise an auditor.")
  boolean isDryRun;

  @Option(
      names = "--map",
      paramLabel = "FILE",
      order = 2,
      description = "A mapping file, which says how to read the files. See docs/loading.md.")
  @Nullable Path mappingFile;

  // It is off because a list of only this month's revocations looks whole. There is no gain to
  // measure. See journal/revocations-always-bite.md.
  @Option(
      names = "--allow-withdrawals",
      order = 8,
      description = "Go ahead even if a revocation, a notice or the like would stop counting.")
  boolean allowsWithdrawals;

  @Option(
      names = "--into",
      paramLabel = "RELATION",
      order = 4,
      description = "Take all the files for this relation.")
  @Nullable String into;

  @Option(
      names = "--today",
      paramLabel = "DATE",
      order = 5,
      description = "Take the lines that are valid on this day. By default, today in UTC.")
  LocalDate today = LocalDate.now(ZoneOffset.UTC);

  // It saves rows that would be refused. It is off because each refusal stands for an audit that
  // could pass wrongly. Use it once, if the files really mean what was refused. There is no gain to
  // measure. See journal/csv-loading.md.
  @Option(
      names = "--skip-check",
      paramLabel = "CHECK",
      split = ",",
      order = 6,
      description =
          "Save rows that this check refuses: names, quantities, assemblies, revocations or"
              + " outside.")
  Set<Check> skipped = EnumSet.noneOf(Check.class);

  @Option(
      names = "--force",
      order = 7,
      description = "Let sync remove what imported documents gave.")
  boolean isForced;

  @Mixin Target target = new Target();

  private @Nullable BoughtParts bought;
  private Notes remarks = new Notes();

  abstract Section section(String relation);

  abstract boolean allowsRemovals();

  /** What was done to one relation, as the start of a sentence. */
  abstract String outcome(String relation, long rows, long added, long removed);

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    FeedFiles inputs = LocalFiles.of(files, into, mappingFile);
    Program rules = Declarations.of(peer);
    Value self = Value.of(peer.peer());
    Set<Value> members = peer.members().stream().map(Value::of).collect(toSet());
    LoadReport report;
    try (var progress = new Progress()) {
      report =
          peer.load(
              Load.of(out -> send(inputs, rules, self, members, out))
                  .dryRun(isDryRun)
                  .allowRemovals(allowsRemovals())
                  .allowWithdrawals(allowsWithdrawals)
                  .force(isForced)
                  .skip(skipped)
                  .onProgress(now -> progress.show(now.phase(), now.done(), now.total())));
    } catch (IOException e) {
      throw explain(e);
    }
    NoteLines.print(remarks, "");
    NoteLines.print(report.warnings(), report.moreWarnings(), NoteLines.WARNING);
    if (isDryRun) {
      MakerWarnings.print(requireNonNull(bought), peer);
      preview(report, peer);
    } else {
      confirm(report, peer);
    }
    return Exit.OK;
  }

  /** It starts afresh, since it is run again if the primary has moved. */
  private void send(FeedFiles inputs, Program rules, Value self, Set<Value> members, LoadWriter out)
      throws IOException {
    var feed = new Feed(rules, self, members, Date.of(today), this instanceof SyncCommand);
    remarks = feed.remarks();
    Feed.Output output =
        (relation, file, options) -> {
          Section section = section(relation).source(file);
          for (Map.Entry<String, String> option : options.entrySet()) {
            section = section.option(option.getKey(), option.getValue());
          }
          out.section(section);
          return (line, row) -> out.row(line, forClient(row));
        };
    if (isDryRun) {
      bought = new BoughtParts(self, members, MakerWarnings.MOST_PARTS);
      output = bought.watching(rules, output);
    }
    if (!feed.read(inputs, output)) {
      NoteLines.print(remarks, "");
      NoteLines.print(feed.mistakes(), "");
      throw refusal(feed.mistakes().count(), "");
    }
  }

  private static Object[] forClient(Value[] row) {
    var values = new Object[row.length];
    for (int i = 0; i < row.length; i++) {
      values[i] = row[i] instanceof Int whole ? (Object) whole.value() : row[i].toString();
    }
    return values;
  }

  private void preview(LoadReport report, PeerClient peer) {
    report
        .relations()
        .forEach(
            (name, change) -> {
              Screen.say(
                  String.format(
                      Locale.ROOT,
                      "%s: %s read, %,d to add, %,d to remove",
                      name,
                      Screen.count(change.rows(), "row"),
                      change.added(),
                      change.removed()));
              list("-", change.sampleRemoved(), change.removed());
              list("+", change.sampleAdded(), change.added());
            });
    Screen.say(
        "That was a dry run. %s is still at version %d.".formatted(peer.peer(), report.version()));
  }

  private static void list(String sign, List<List<Object>> sample, long all) {
    for (List<Object> row : sample) {
      String values = row.stream().map(String::valueOf).collect(joining(", "));
      Screen.say("  " + sign + " " + Screen.harmless(values));
    }
    if (all > sample.size()) {
      Screen.say("  %s and %s".formatted(sign, Screen.count(all - sample.size(), "other")));
    }
  }

  private void confirm(LoadReport report, PeerClient peer) {
    if (report.installedRules()) {
      Screen.say("Installed the standard rules at %s, which had none.".formatted(peer.peer()));
    }
    report
        .relations()
        .forEach(
            (name, change) ->
                Screen.say(
                    "%s at %s, now at version %d."
                        .formatted(
                            outcome(name, change.rows(), change.added(), change.removed()),
                            peer.peer(),
                            report.version())));
  }

  private Failure explain(IOException problem) {
    if (!(problem instanceof RefusedException refusal) || refusal.status() >= 500) {
      return new Failure(
          Exit.FAILED,
          problem.getMessage()
              + (isDryRun
                  ? ""
                  : "\nEither all of it was saved or none. It is safe to run this again."));
    }
    NoteLines.print(remarks, "");
    NoteLines.print(refusal.warnings(), 0, NoteLines.WARNING);
    NoteLines.print(refusal.problems(), refusal.moreProblems(), "");
    long mistakes = refusal.problems().size() + refusal.moreProblems();
    if (refusal.needs().equals("allow_withdrawals")) {
      return Failure.badInput(
          "nothing was changed. If you mean to withdraw that, give --allow-withdrawals.");
    }
    if (refusal.needs().equals("allow_removals")) {
      return Failure.badInput(
          this instanceof SyncCommand
              ? "nothing was changed. If all of that is meant, give --allow-removals."
              : "nothing was changed.");
    }
    if (mistakes > 0) {
      String option = refusal.needs().replace('_', '-').replace('=', ' ');
      return refusal(
          mistakes, option.isEmpty() ? "" : ", or use --" + option + " to save them as they are");
    }
    String place =
        refusal.line().isPresent()
            ? refusal.source() + ":" + refusal.line().getAsLong() + ": "
            : "";
    return new Failure(
        Failure.of(refusal).exitCode(), place + refusal.getMessage() + "\nNothing was changed.");
  }

  private static Failure refusal(long mistakes, String otherWay) {
    return Failure.badInput(
        "nothing was changed, because of %s. Fix the files%s."
            .formatted(Screen.count(mistakes, "mistake"), otherWay));
  }
}
