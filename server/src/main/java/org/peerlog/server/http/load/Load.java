package org.peerlog.server.http.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.StaleException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.copy.WriteHold;
import org.peerlog.peer.replication.UnavailableException;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.load.LoadProgress.Phase;
import org.peerlog.supply.bills.Edits;
import org.peerlog.supply.gate.EmptyPeer;
import org.peerlog.supply.gate.LoadNotes;
import org.peerlog.supply.gate.LoadOptions;
import org.peerlog.supply.gate.LoadRequest;
import org.peerlog.supply.gate.Merge;
import org.peerlog.supply.gate.PassedChecks;
import org.peerlog.supply.gate.RepeatedLines;
import org.peerlog.supply.gate.SlipGate;
import org.peerlog.supply.gate.WayIn;
import org.peerlog.supply.gate.WriteRefusedException;

/**
 * Takes a write whose rows have all arrived through its merge and the {@link SlipGate}, to one
 * version.
 *
 * <p>Invariant: an attempt is a function of the upload and one snapshot, and is saved only if all
 * that it read, the rules included, is unchanged. Other writes go on meanwhile. If one changes any
 * of that, the store refuses the attempt, and the next is made while such writes are held. It takes
 * over the work that read none of the changed relations, and stays conditional on what that read.
 */
final class Load {
  /**
   * Beyond one for each relation that is newly held. They are for copies that have met afresh
   * meanwhile.
   */
  private static final int SPARE_ATTEMPTS = 3;

  private final Call call;
  private final LoadRequest request;
  private final Staging staging;
  private final LoadProgress progress;
  private final LoadTurn turn;
  private final Merge merge;

  /** The relations that the client sent. A check may add others, for its own records. */
  private final List<String> reported;

  private OptionalLong ifVersion;
  private boolean isInDoubt;

  /** Those whose writes have made an attempt stale. */
  private final Set<String> contended = new HashSet<>();

  /** The last merge that was worked out. */
  private @Nullable Merged merged;

  Load(
      Call call,
      Directory directory,
      LoadOptions options,
      Staging staging,
      LoadProgress progress,
      LoadTurn turn,
      Merge merge) {
    this.merge = merge;
    this.call = call;
    this.request = requestOf(call, directory, options, staging);
    this.staging = staging;
    this.progress = progress;
    this.turn = turn;
    this.reported = List.copyOf(staging.relations());
    this.ifVersion = options.ifVersion();
  }

  private static LoadRequest requestOf(
      Call call, Directory directory, LoadOptions options, Staging rows) {
    return new LoadRequest(
        call.peer(), call.isOwner(), call.exchange().memory(), directory, options, rows.sections());
  }

  /**
   * The latest snapshot, if it has that version. A client takes a conflict to mean that its earlier
   * attempt was saved, so one names only a version that could be acknowledged.
   */
  static Snapshot latestIfAt(OptionalLong ifVersion, Call call) {
    Snapshot latest = call.latest();
    if (ifVersion.isEmpty() || latest.isUnwrittenSince(ifVersion.getAsLong())) {
      return latest;
    }
    long acknowledged = await(call.copy().acknowledgedVersion());
    if (acknowledged != ifVersion.getAsLong()) {
      long wanted = ifVersion.getAsLong();
      throw new ConflictException(wanted, acknowledged, call.latest().isCutOffFrom(wanted));
    }
    return call.latest(); // The store checks the version again.
  }

  /** Blocks until it has an outcome, and returns the reply. */
  ObjectNode run() throws InterruptedException {
    RepeatedLines.sum(request, staging);
    for (int left = SPARE_ATTEMPTS; ; left--) {
      try {
        return runOnLatest();
      } catch (UnreadableException forgottenMeanwhile) {
        if (left == 0) {
          throw forgottenMeanwhile;
        }
      }
    }
  }

  /**
   * As {@link #run}, for a few facts, but it does not wait for the first attempt's outcome. If that
   * is a {@link StaleException}, {@link #run} must follow.
   *
   * @param helper see {@link org.peerlog.peer.copy.Copy#write(Write, Executor)}
   */
  CompletableFuture<ObjectNode> begin(Executor helper) throws InterruptedException {
    Snapshot latest = latestIfAt(ifVersion, call);
    try {
      if (!request.isDryRun() && latest.version() > 0) {
        return attempt(latest, write -> call.copy().write(write, helper));
      }
    } catch (UnreadableException _) {
      // That version has been forgotten meanwhile.
    }
    return CompletableFuture.completedFuture(run());
  }

  private ObjectNode runOnLatest() throws InterruptedException {
    Snapshot latest = latestIfAt(ifVersion, call);
    boolean needsRules = latest.version() == 0 && request.options().way() != WayIn.RULES;
    if (request.isDryRun()) {
      return judge(needsRules ? new EmptyPeer(staging.program()) : latest)
          .report()
          .put("dry_run", true);
    }
    if (needsRules && installRules()) {
      return save().put("installed_rules", true);
    }
    return save();
  }

  /** A new peer gets the rules that its rows were read by, unless the load is refused. */
  private boolean installRules() {
    var _ = judge(new EmptyPeer(staging.program()));
    boolean isInstalled = installFirstRules(call, staging.program());
    if (isInstalled && ifVersion.isPresent()) {
      ifVersion = OptionalLong.of(1);
    }
    return isInstalled;
  }

  /** Returns whether they became the peer's version 1. */
  static boolean installFirstRules(Call call, Program rules) {
    try {
      var _ = await(call.copy().write(new Write.Rules(rules.source(), OptionalLong.of(0))));
      return true;
    } catch (ConflictException _) {
      return false; // Another write was first, and its rules may do.
    }
  }

  private ObjectNode save() throws InterruptedException {
    for (int left = SPARE_ATTEMPTS; left > 0; ) {
      Snapshot named = ifVersion.isPresent() ? latestIfAt(ifVersion, call) : null;
      int held = contended.size();
      try (WriteHold hold = held == 0 ? null : call.copy().holdWrites(contended)) {
        return await(
            attempt(
                named == null ? call.latest() : named,
                hold == null ? call.copy()::write : hold::write));
      } catch (StaleException _) {
        left -= contended.size() > held ? 0 : 1;
      }
    }
    throw Refusal.unavailable("the copies keep losing touch, and nothing was saved; send it again");
  }

  private CompletableFuture<ObjectNode> attempt(
      Snapshot stored, Function<Write, CompletableFuture<Long>> writer) {
    Judged judged = judge(stored);
    Comparison staged = judged.staged();
    ObjectNode report = judged.report();
    LongFunction<Write> sequel = merge.sequel(staged);
    progress.begin(Phase.SAVING, report.path("added").asLong() + report.path("removed").asLong());
    Write write = merge.toWrite(staged, ifVersion, progress::reached);
    turn.close(); // It may have to wait for another load's hold, and that load for a turn.
    CompletableFuture<Long> saved = writer.apply(write);
    if (sequel != null) { // The thread that ends a write is the copy's own.
      saved = saved.thenComposeAsync(version -> writer.apply(sequel.apply(version)));
    }
    return saved
        .thenApply(version -> report.put("version", version))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(noteFailure(failure)));
  }

  private Throwable noteFailure(Throwable failure) {
    Throwable cause = causeOf(failure);
    if (cause instanceof StaleException stale) {
      contended.addAll(stale.relations());
    } else if (cause instanceof UnavailableException || cause instanceof StoreFailedException) {
      isInDoubt = true;
      return Refusal.unavailable(cause.getMessage() + "; the write may or may not take effect");
    }
    return cause;
  }

  static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() instanceof Throwable cause
        ? cause
        : failure;
  }

  private record Judged(Comparison staged, ObjectNode report) {}

  /**
   * @param read the relations that the merge read or compared
   * @param passed of the first attempt that checked it
   */
  private record Merged(Staging rows, Comparison staged, Set<String> read, PassedChecks passed) {}

  private Judged judge(Snapshot stored) {
    return Fuel.paidBy(turn, () -> mergeAndCheck(stored));
  }

  private Judged mergeAndCheck(Snapshot stored) {
    progress.begin(Phase.COMPARING, staging.rows());
    Comparison staged =
        merged == null || contended.isEmpty()
            ? null
            : merged.staged.movedTo(stored, merged.read, contended);
    if (merged == null || staged == null) {
      merged = null; // If this merge fails, it may still have changed what that one left.
      merged = mergeWith(Staging.recording(stored));
      staged = merged.staged;
    }
    Staging withHistory = merged.rows.fork(stored.program());
    var history = new Edits(withHistory);
    ObjectNode report = check(requestFor(merged.rows), staged, history, merged.passed);
    history.stage();
    return new Judged(withHistory.compareWith(staged.before(), _ -> {}), report);
  }

  private Merged mergeWith(Snapshot before) {
    Staging rows = staging.fork(before.program());
    LoadRequest attempt = requestFor(rows);
    merge.merge(attempt, rows, before);
    merge.complete(attempt, rows, rows.compareWith(before, progress::reached));
    Comparison staged = rows.compareWith(before, _ -> {});
    return new Merged(rows, staged, staged.basis().relationsRead(), new PassedChecks());
  }

  private LoadRequest requestFor(Staging rows) {
    return requestOf(call, request.directory(), request.options(), rows);
  }

  private ObjectNode check(
      LoadRequest request, Comparison staged, Edits history, PassedChecks passed) {
    progress.begin(Phase.CHECKING, 0);
    var notes = new LoadNotes(request);
    merge.check(request, staged, notes);
    if (!staged.followsAnother()) { // It reads only the upload.
      RepeatedLines.check(request, staging, notes);
    }
    SlipGate.judge(request, staged, merge.rulesAfter(staged.before()), history, passed, notes);
    if (request.options().way() == WayIn.FACTS && notes.count() == 0) {
      noteMatches(staged, /* problems= */ 0);
      return Json.object().put("version", staged.before().version()); // Its reply has no counts.
    }
    ObjectNode report = LoadReport.of(request, staged, reported);
    try {
      notes.conclude(report);
    } catch (WriteRefusedException e) {
      noteMatches(
          staged, e.details().path("problems").size() + e.details().path("more_problems").asLong());
      throw Refusal.of(e);
    }
    noteMatches(staged, /* problems= */ 0);
    Fuel.spend(0, 2L * report.toString().length()); // See reply.
    return report;
  }

  /** Any problem may be a clash with a stored row, so each counts as one. */
  private void noteMatches(Comparison staged, long problems) {
    for (String relation : staged.relations()) {
      Comparison.Counts counts = staged.counts(relation);
      long unmatched = Math.max(0, counts.added() - problems);
      long stored = Math.max(counts.rows() - unmatched, counts.removed());
      if (stored > 0 || counts.rows() > 0 || reported.contains(relation)) {
        call.exchange()
            .noteMatches(
                new Exchange.Matches(relation, staged.before().version(), counts.rows(), stored));
      }
    }
  }

  /** Whether its write was handed to the copies, which failed to say if they have saved it. */
  boolean isInDoubt() {
    return isInDoubt;
  }

  /** After a write it reserves no memory, since a refusal would say that nothing was saved. */
  static Future<?> reply(Exchange exchange, ObjectNode report) {
    return report.has("dry_run")
        ? exchange.reply(report)
        : exchange.sent(Json.send(exchange.response(), report));
  }

  /** Nothing stops a write now: a refusal would say that it has not happened. */
  static <T> T await(CompletableFuture<T> outcome) {
    try {
      return outcome.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException reason ? reason : e;
    }
  }
}
