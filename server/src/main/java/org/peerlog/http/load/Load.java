package org.peerlog.http.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.peerlog.copy.WriteHold;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.load.LoadProgress.Phase;
import org.peerlog.language.Program;
import org.peerlog.memory.Fuel;
import org.peerlog.store.ConflictException;
import org.peerlog.store.Snapshot;
import org.peerlog.store.StaleException;
import org.peerlog.store.Write;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Staging;

/**
 * Takes a load whose rows have all arrived through its comparison and its checks, to one write.
 *
 * <p>Invariant: what is saved is the difference from the very facts that it replaces. Other writes
 * go on meanwhile. If one reaches a relation of the load, the store refuses the difference, and it
 * is worked out again while writes to that relation are held.
 */
final class Load {
  /** Beyond one for each relation. They are for copies that have met afresh meanwhile. */
  private static final int SPARE_ATTEMPTS = 3;

  private final LoadRequest request;
  private final Call call;
  private final Staging staging;
  private final LoadProgress progress;
  private final LoadTurn turn;
  private final Merge merge;

  /** The relations that the client sent. A check may add others, for its own records. */
  private final List<String> reported;

  private OptionalLong ifVersion;

  Load(LoadRequest request, Staging staging, LoadProgress progress, LoadTurn turn, Merge merge) {
    this.merge = merge;
    this.request = request;
    this.call = request.call();
    this.staging = staging;
    this.progress = progress;
    this.turn = turn;
    this.reported = List.copyOf(staging.relations());
    this.ifVersion = request.options().ifVersion();
  }

  static void requireVersion(OptionalLong ifVersion, Snapshot latest) {
    if (ifVersion.orElse(latest.version()) != latest.version()) {
      throw new ConflictException(ifVersion.getAsLong(), latest.version());
    }
  }

  /** Blocks until it has an outcome, and returns the reply. */
  ObjectNode run() throws InterruptedException {
    RepeatedLines.sum(request, staging);
    boolean needsRules = call.latest().version() == 0;
    if (request.isDryRun()) {
      return judge(needsRules ? new EmptyPeer(staging.program()) : call.latest())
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
    Set<String> contended = new HashSet<>();
    for (int left = staging.relations().size() + SPARE_ATTEMPTS; left > 0; left--) {
      try (WriteHold hold = contended.isEmpty() ? null : call.copy().holdWrites(contended)) {
        return attempt(hold == null ? call.copy()::write : hold::write);
      } catch (StaleException e) {
        contended.addAll(e.relations());
      }
    }
    throw Refusal.unavailable("the copies keep losing touch, and nothing was saved; send it again");
  }

  private ObjectNode attempt(Function<Write, CompletableFuture<Long>> writer) {
    Judged judged = judge(call.latest());
    Comparison staged = judged.staged();
    ObjectNode report = judged.report();
    progress.begin(Phase.SAVING, report.path("added").asLong() + report.path("removed").asLong());
    Write write = staged.toWrite(ifVersion, progress::reached);
    turn.close(); // It may have to wait for another load's hold, and that load for a turn.
    return report.put("version", await(writer.apply(write)));
  }

  private record Judged(Comparison staged, ObjectNode report) {}

  private Judged judge(Snapshot stored) {
    requireVersion(ifVersion, stored);
    return Fuel.paidBy(turn, () -> mergeAndCheck(Staging.recording(stored)));
  }

  private Judged mergeAndCheck(Snapshot before) {
    progress.begin(Phase.COMPARING, staging.rows());
    Staging attempt = staging.fork(before.program());
    var merged = new LoadRequest(call, request.directory(), request.options(), attempt.sections());
    merge.merge(merged, attempt, before);
    merge.complete(merged, attempt, attempt.compareWith(before, progress::reached));
    Comparison staged = attempt.compareWith(before, _ -> {});
    return new Judged(staged, check(merged, staged));
  }

  private ObjectNode check(LoadRequest request, Comparison staged) {
    progress.begin(Phase.CHECKING, 0);
    var notes = new LoadNotes(request);
    merge.check(request, staged, notes);
    RepeatedLines.check(request, staging, notes);
    SlipGate.judge(request, staged, staged.before().program(), notes);
    ObjectNode report = LoadReport.of(request, staged, reported);
    notes.conclude(report);
    return report;
  }

  /** Nothing stops a write now: a refusal would say that it has not happened. */
  static long await(CompletableFuture<Long> outcome) {
    try {
      return outcome.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException reason ? reason : e;
    }
  }
}
