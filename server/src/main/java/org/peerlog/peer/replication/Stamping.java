package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.ReplicationMessage.Call;
import org.peerlog.peer.replication.ReplicationMessage.Present;

/**
 * One copy's way to the stamp of one placement: it holds the {@link RollCall} that is due, and
 * answers its partner's. A whole copy holds one at once. Otherwise the primary does, while the logs
 * are being matched. A skippable copy holds none, and passes on what it knows of dismissed keys.
 */
final class Stamping {
  private record Question(int node, long number) {}

  private final Text peer;
  private final Store store;
  private final Epochs epochs;
  private final ReplicatorHost host;
  private final Consumer<Runnable> outbox;

  /** A folder with a new key may be a copy, so only a copy that was serving keeps its old keys. */
  private final List<String> ownKeys = new ArrayList<>();

  private @Nullable RollCall call;

  /** The last question that this copy answered while it was skippable. */
  private @Nullable Question relayed;

  private long process;
  private int quietTicks;

  Stamping(Text peer, Store store, Epochs epochs, ReplicatorHost host, Consumer<Runnable> outbox) {
    this.peer = peer;
    this.store = store;
    this.epochs = epochs;
    this.host = host;
    this.outbox = outbox;
    ownKeys.add(host.key());
    ownKeys.addAll(host.formerKeys(present()));
    if (host.lastServingKey() instanceof String key && moves().removedKeys().contains(key)) {
      ownKeys.add(key); // A peer that comes back has a new copy, and no successor of its last.
    }
  }

  /** This process was serving under the last placement, and still is. */
  void succeed(Stamping last) {
    last.ownKeys.stream().filter(key -> !ownKeys.contains(key)).forEach(ownKeys::add);
    if (ownKeys.size() > 1) {
      host.saveFormerKeys(present(), List.copyOf(ownKeys.subList(1, ownKeys.size())));
    }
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
      ask(now, call);
    } else if (!partners.isEmpty()) {
      // The two meet only under the same placement, and the meeting compares their logs.
      call.take(
          partnerKey,
          new RollAnswer(0, partners.getFirst().stamp(), Reach.NONE, Forgotten.NOTHING, true));
    }
  }

  /** A dismissed key can't be asked. It answers with its farewell, here or at another copy. */
  private void ask(Assignment now, RollCall open) {
    var nodes = new LinkedHashSet<Integer>();
    for (String key : open.due()) {
      if (now.nodeOf(key) != now.node()) {
        nodes.add(now.nodeOf(key));
      } else {
        now.others().forEach(other -> nodes.add(other.node()));
      }
    }
    nodes.forEach(node -> send(new Question(node, open.question()), new Call(present())));
  }

  /** Another copy asks. */
  void answer(int node, long number, Call asked, boolean isServing, boolean isWhole) {
    if (asked.placement() != present()) {
      return;
    }
    if (process == 0) {
      process = host.random() | 1;
    }
    var question = new Question(node, number);
    RollAnswer answer = epochs.answer(process, isServing);
    send(question, new Present(host.key(), answer));
    relayed = isServing && !isWhole ? question : null;
    ownKeys.stream()
        .filter(key -> !key.equals(host.key()))
        .forEach(key -> send(question, new Present(key, answer)));
  }

  private void send(Question question, ReplicationMessage message) {
    byte[] frame = new ReplicationFrame(peer, question.number, message).encode();
    outbox.accept(() -> host.send(question.node, frame));
  }

  /** A node speaks for itself. Another copy may also pass on the word of a dismissed key. */
  void take(int node, long question, Present present) {
    if (call == null || question != call.question()) {
      return;
    }
    Assignment now = host.assignment();
    String key = present.key();
    if (now.nodeOf(key) == node) {
      call.take(key, present.answer());
    } else if (now.nodeOf(key) == now.node() && now.isOtherCopy(node)) {
      takeFarewell(key, present.answer());
    }
  }

  /** Unless the key left the directory with its peer, it may have been stolen. */
  void takeFarewell(String key, RollAnswer answer) {
    if (call != null) {
      call.take(key, moves().removedKeys().contains(key) ? answer : answer.doubted());
    } else if (relayed != null && !isStamped()) {
      send(relayed, new Present(key, answer));
    }
  }

  /** A partner has just come up or changed its placement, and may have dropped the question. */
  void askAgain() {
    if (call != null && !call.silent().isEmpty()) {
      call.retry();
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
        place -> place.isStateOf(store) || SkippedVersions.isGivenUp(place.version(), store),
        mark -> epochs.covers(mark, partnersEnds));
  }

  private Moves moves() {
    return host.assignment().moves();
  }
}
