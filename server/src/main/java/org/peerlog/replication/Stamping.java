package org.peerlog.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Moves;
import org.peerlog.directory.Roster;
import org.peerlog.replication.ReplicationMessage.Call;
import org.peerlog.replication.ReplicationMessage.Present;
import org.peerlog.store.Forgotten;
import org.peerlog.store.Store;
import org.peerlog.value.Text;

/**
 * One copy's way to the stamp of one placement: it holds the {@link RollCall} that is due, and
 * answers its partner's. A serving copy holds one at once. Otherwise the primary does, while the
 * two logs are being matched.
 */
final class Stamping {
  private final Text peer;
  private final Store store;
  private final Epochs epochs;
  private final ReplicatorHost host;
  private final Consumer<Runnable> outbox;

  /** A folder with a new key may be a copy, so only a process that was serving has its old keys. */
  private final List<String> ownKeys = new ArrayList<>();

  private @Nullable RollCall call;

  private long process;
  private int quietTicks;

  Stamping(Text peer, Store store, Epochs epochs, ReplicatorHost host, Consumer<Runnable> outbox) {
    this.peer = peer;
    this.store = store;
    this.epochs = epochs;
    this.host = host;
    this.outbox = outbox;
    ownKeys.add(host.key());
  }

  /** This process was serving under the last placement, and still is. */
  void succeed(Stamping last) {
    last.ownKeys.stream().filter(key -> !ownKeys.contains(key)).forEach(ownKeys::add);
  }

  long present() {
    return moves().present().stamp();
  }

  boolean isStamped() {
    return epochs.stamp() == present();
  }

  /** Whether the history has that stamp, and this store's after it. */
  boolean isLaterThan(long stamp) {
    return moves().indexOf(stamp) >= 0 && moves().indexOf(stamp) < moves().indexOf(epochs.stamp());
  }

  /** It gets the stamp of a placement under which its record shows the two copies alone. */
  void stampStoreOfFormat3(CopyRecord record) {
    if (epochs.predatesStamps() && record.format3SettledAtMillis() > 0) {
      moves().history().stream()
          .filter(roster -> roster.placedAtMillis() == record.format3SettledAtMillis())
          .forEach(roster -> epochs.stamp(roster.stamp()));
    }
  }

  /** For a whole copy. Returns whether the store has just been stamped. */
  boolean advanceServing(List<LogSummary> partners) {
    if (isStamped()) {
      stop();
      return false;
    }
    advance(Roll.of(Roll.Mode.SERVING, moves(), List.of(epochs.stamp()), false, ownKeys), partners);
    if (waitingFor(partners) != null) {
      return false;
    }
    epochs.stamp(present());
    stop();
    return true;
  }

  /**
   * For a primary that is not whole, and whose log is being made to cover its partners'.
   *
   * @param needsNoLogs see {@link Roll.Mode#SETTLED}
   */
  void advanceMatching(List<LogSummary> partners, boolean isPlacementLost, boolean needsNoLogs) {

    var stamps = new ArrayList<>(List.of(epochs.stamp()));
    partners.forEach(partner -> stamps.add(partner.stamp()));
    Roll.Mode mode = needsNoLogs ? Roll.Mode.SETTLED : Roll.Mode.RESTARTED;
    advance(Roll.of(mode, moves(), stamps, isPlacementLost, ownKeys), partners);
  }

  void stop() {
    call = null;
  }

  private void advance(Roll roll, List<LogSummary> partners) {
    if (call == null || !call.roll.equals(roll)) {
      call = new RollCall(roll, host::random);
      quietTicks = 0;
    }
    Assignment now = host.assignment();
    String partnerKey = now.others().getFirst().key();
    if (now.others().size() > 1 || !roll.keys().equals(List.of(partnerKey))) {
      for (String key : call.due()) {
        ask(now, key, call.question());
      }
    } else if (!partners.isEmpty()) {
      // The two meet only under the same placement, and the meeting compares their logs.
      call.take(
          partnerKey,
          new RollAnswer(0, partners.getFirst().stamp(), Reach.NONE, Forgotten.NOTHING, true));
    }
  }

  /** A key that the directory does not list can't be asked, and answers with its farewell. */
  private void ask(Assignment now, String key, long question) {
    int node = now.nodeOf(key);
    byte[] frame = new ReplicationFrame(peer, question, new Call(present())).encode();
    if (node != now.node()) {
      outbox.accept(() -> host.send(node, frame));
    }
  }

  /** Another copy asks. */
  void answer(int node, long question, Call asked, boolean isServing) {
    if (asked.placement() == present()) {
      if (process == 0) {
        process = host.random() | 1;
      }
      var present = new Present(host.key(), epochs.answer(process, isServing));
      outbox.accept(() -> host.send(node, new ReplicationFrame(peer, question, present).encode()));
    }
  }

  /** A node may only speak for itself. */
  void take(int node, long question, Present present) {
    if (call != null
        && question == call.question()
        && node == host.assignment().nodeOf(present.key())) {
      call.take(present.key(), present.answer());
    }
  }

  /** Unless the key left the directory with its peer, it may have been stolen. */
  void takeFarewell(String key, RollAnswer answer) {
    if (call != null) {
      call.take(key, moves().removedKeys().contains(key) ? answer : answer.doubted());
    }
  }

  void tick(int retryTicks) {
    if (call != null && ++quietTicks >= retryTicks) {
      quietTicks = 0;
      call.retry();
    }
  }

  /** Whether another machine has been the primary since this store was stamped. */
  boolean hasHadAnotherPrimary() {
    return moves().since(epochs.stamp()).stream()
        .flatMap(roster -> roster.keys().stream().limit(1))
        .anyMatch(key -> !ownKeys.contains(key));
  }

  /** The orders to forget that the roll call has heard of, from keys that are believed. */
  List<Forgotten> ordersToForget() {
    Map<String, RollAnswer> answers = call == null ? null : call.answers();
    return answers == null
        ? List.of()
        : answers.values().stream()
            .filter(RollAnswer::tellsLog)
            .map(RollAnswer::forgotten)
            .toList();
  }

  /** The highest version that the roll call knows to have been on two disks. */
  long highestVersionHeard() {
    Map<String, RollAnswer> answers = call == null ? null : call.answers();
    return answers == null
        ? 0
        : answers.values().stream()
            .flatMap(answer -> answer.reach().marks().stream())
            .mapToLong(Reach.Mark::adopted)
            .max()
            .orElse(0);
  }

  /** Whether the store is about to get its stamp on the owner's word to go on from it. */
  boolean isOnOwnersWord() {
    return moves().present().goOnFrom() != null && !isStamped();
  }

  boolean isCalling() {
    return call != null;
  }

  /** What the roll call under way lacks, for operators. Null if nothing, or there is none. */
  @Nullable String describeWait(List<LogSummary> partners) {
    return call != null && waitingFor(partners) instanceof Wait wait
        ? wait.describe(call.roll, peer.toString(), host.assignment(), Position.endOf(store))
        : null;
  }

  private @Nullable Wait waitingFor(List<LogSummary> partners) {
    if (call == null) {
      return null;
    }
    if (call.roll.hasGap()) {
      return new Wait.Gap();
    }
    Map<String, RollAnswer> answers = call.answers();
    if (answers == null) {
      var silent = new ArrayList<>(call.silent());
      silent.removeAll(moves().present().keys());
      return new Wait.Silent(silent);
    }
    List<Epochs.End> partnersEnds =
        partners.stream().flatMap(partner -> partner.ends().stream()).toList();
    return call.roll.judge(
        answers,
        epochs.stamp() == Roster.NO_STAMP ? List.of() : ownKeys,
        place -> place.isIn(store) || SkippedVersions.isSkipped(place.version(), store),
        mark -> epochs.covers(mark, partnersEnds));
  }

  private Moves moves() {
    return host.assignment().moves();
  }
}
