package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;
import static org.peerlog.peer.replication.MovingPeer.NODES;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.peer.membership.OwnerChoices;
import org.peerlog.peer.replication.MovingPeer.Edition;
import org.peerlog.peer.replication.MovingPeer.Host;
import org.peerlog.peer.replication.SimulatedStore.Image;
import org.peerlog.peer.trust.History.CompleteCopy;

/**
 * A {@link MovingPeer} whose operator moves copies, replaces machines, changes keys and swaps roles
 * without waiting. Machines hear of directories late or skip them, crash, and are cut off. Whatever
 * happens, every copy that serves has every acknowledged write.
 *
 * <p>The owner is honest: a machine that it signs is off has really stopped, and the place that it
 * goes on from is the last that any client has been or is being shown.
 */
final class MovesSimulation {
  /** When the owner says {@code --survivor-is-complete}, which overrides the authority. */
  enum Owner {
    /** Never. It asks the nodes. They also lose their records, and it restores old folders. */
    ASKS,
    /** If it sees that the survivor serves. */
    VOUCHES_IF_SERVING,
    /** At every step, though that can be false. */
    VOUCHES_BLINDLY
  }

  /** What else befalls the peer. */
  enum Trouble {
    NONE,
    /** One disk at a time goes back, or is replaced by a backup, also in the middle of a move. */
    OLD_DISKS,
    /** It is removed, and admitted again on any two nodes. */
    RETURNS,
    /**
     * The authority takes any placement, and it or the owner loses the peer's history. Folders are
     * copied to machines with new keys. One machine at a time is emptied, or gets any disk that any
     * machine has had, with an old directory.
     */
    EVERYTHING,
    /** The same, but disks are only emptied, and any number at once. */
    EMPTIED_DISKS
  }

  private enum Step {
    REPLACE,
    NEW_KEY,
    SWAP,
    SIGN_OFF,
    MOVE
  }

  /** A machine's folder at some moment. */
  private record Snapshot(Host host, Image disk, @Nullable CopyRecord record, long stamp) {}

  private static final int STEPS = 3000;
  private static final int CALM_ROUNDS = 400;
  private static final Pattern COMMAND =
      Pattern.compile("--replica \\S+\\.pem( --former-is-off)?(?: --go-on-from (\\S+))?`");
  private static final Pattern LATER_WRITE = Pattern.compile("had reached version (\\d+) before");

  private final SplittableRandom random;
  private final Owner owner;
  private final Trouble trouble;
  private final MovingPeer peer;
  private final int crashesInThousand;
  private final int changesInThousand;

  /** Whether the operator lets each new copy fill before the next change, as the runbook asks. */
  private final boolean isPatient;

  /** Otherwise it is the owner's folder that may be lost. With both gone, a peer looks new. */
  private final boolean authorityForgets;

  private final List<Snapshot> snapshots = new ArrayList<>();

  /** Those whose disks have been emptied or gone back, and have not caught up. */
  private final Set<Host> behind = new HashSet<>();

  /** Those that have just answered, and are about to go back in time. */
  private final Queue<Host> fickle = new ArrayDeque<>();

  private boolean stormy = true;

  MovesSimulation(long seed, Owner owner) {
    this(seed, owner, Trouble.NONE);
  }

  MovesSimulation(long seed, Owner owner, Trouble trouble) {
    this.trouble = trouble;
    this.owner = owner;
    random = new SplittableRandom(seed);
    peer = new MovingPeer(random, random.nextBoolean() ? 1 : 1000);
    crashesInThousand = random.nextInt(3) * 15;
    changesInThousand = 3 + random.nextInt(3) * 10;
    isPatient = random.nextBoolean();
    authorityForgets = random.nextBoolean();
    peer.hazard = this::maybeCrash;
    if (trouble == Trouble.EVERYTHING) {
      int fickleInFour = random.nextInt(5);
      peer.onAnswer =
          host -> {
            if (random.nextInt(4) < fickleInFour) {
              fickle.add(host);
            }
          };
    }
  }

  /**
   * Replaced machines are not believed, and some say that they never held a write. Without this
   * they are honest, and stand in for nodes that were removed with their peer.
   */
  MovesSimulation withStolenKeys() {
    peer.believesFarewells = false;
    peer.farewell =
        honest -> random.nextBoolean() ? RollAnswer.ofNoStore(honest.process()) : honest;
    return this;
  }

  /** Returns how many writes were acknowledged after a move; throws if a promise is broken. */
  int run() {
    for (int step = 0; step < STEPS; step++) {
      Host host = peer.hosts.get(random.nextInt(peer.hosts.size()));
      int draw = random.nextInt(1000);
      if (draw < changesInThousand) {
        change();
      } else if (draw < 34) {
        harm(host);
      } else if (draw < 40) {
        harmDisk(host);
      } else if (draw < 140) {
        int known = peer.editions.size();
        peer.adopt(
            host, random.nextBoolean() ? peer.last() : peer.editions.get(random.nextInt(known)));
      } else if (draw < 260) {
        work(host);
      } else if (draw < 263 && isUnchecked()) {
        calmSpell();
      } else {
        peer.deliverAny();
      }
      observe();
      if (fickle.poll() instanceof Host answered) {
        goBackOnItsWord(answered);
        fickle.clear();
        observe();
      }
    }
    stormy = false;
    if (isUnchecked()) {
      goOnFromAnyCompleteDisk();
    } else if (isPatient && (trouble == Trouble.NONE || peer.isInStep())) {
      recover(); // One that has come back on other nodes, or lost a disk as it moved, may not.
    }
    return peer.acknowledgedAfterAMove;
  }

  private boolean isUnchecked() {
    return trouble == Trouble.EVERYTHING || trouble == Trouble.EMPTIED_DISKS;
  }

  private void work(Host host) {
    peer.run(host);
    peer.write(host);
  }

  /** Some of the machines get on with it, so that deep states are reached. */
  private void calmSpell() {
    List<Host> lucky = peer.hosts.stream().filter(_ -> random.nextInt(4) > 0).toList();
    for (Host host : lucky) {
      host.isCutOff = false;
      if (random.nextInt(4) > 0) {
        peer.adopt(host, peer.last());
      }
    }
    for (int round = random.nextInt(6); round >= 0; round--) {
      lucky.forEach(this::work);
      peer.deliverAll();
      observe();
    }
  }

  private void observe() {
    peer.observe();
    if (!behind.isEmpty()) {
      // A former machine's disk stops counting once the peer has settled without it.
      boolean isSettled = peer.isInStep();
      behind.removeIf(
          host ->
              host.copy.status().paired()
                  || (isSettled && host.edition.serial() == peer.last().serial()));
    }
  }

  private void change() {
    if (isUnchecked()) {
      if (!isPatient || peer.isInStep() || random.nextInt(4) == 0) {
        placeAnywhere();
      }
    } else if (!isPatient || peer.isInStep()) {
      if (trouble == Trouble.RETURNS && random.nextInt(3) == 0) {
        readmit();
      } else {
        change(anyStep());
      }
    }
  }

  private Step anyStep() {
    return switch (random.nextInt(8)) {
      case 0 -> Step.REPLACE;
      case 1 -> Step.NEW_KEY;
      case 2 -> Step.SWAP;
      case 3 -> Step.SIGN_OFF;
      default -> Step.MOVE;
    };
  }

  private int nodeOtherThan(int node) {
    return (node + 1 + random.nextInt(NODES - 1)) % NODES;
  }

  private void readmit() {
    int primary = random.nextInt(NODES);
    int replica = nodeOtherThan(primary);
    List<String> keys = peer.last().keys();
    boolean signsOff = random.nextBoolean();
    var choices =
        new OwnerChoices(
            random.nextBoolean(), signsOff, false, false, List.of(), maybeTruePlace(signsOff));
    if (peer.authority.readmit(primary, replica, keys, choices).isPresent()) {
      peer.publish(primary, replica, keys, /* isReturn= */ true);
      if (signsOff) {
        peer.switchOthersOff();
      }
    }
  }

  /** A step that the authority judges by its real rules. */
  private void change(Step step) {
    Edition last = peer.last();
    boolean atPrimary = random.nextBoolean();
    Host leaving = peer.holders().get(atPrimary ? 0 : 1);
    Host survivor = peer.holders().get(atPrimary ? 1 : 0);
    int coming = step == Step.MOVE ? nodeOtherThan(survivor.node) : leaving.node;
    boolean hasNewKey = step == Step.REPLACE || step == Step.NEW_KEY;
    List<String> keys = hasNewKey ? peer.withNewKey(coming) : last.keys();
    int primary = atPrimary != (step == Step.SWAP) ? coming : survivor.node;
    int replica = primary == coming ? survivor.node : coming;
    if (owner == Owner.ASKS && trouble == Trouble.NONE) {
      switch (random.nextInt(16)) {
        case 0, 1 -> peer.authority.backUpOwnersFolder();
        case 2 -> peer.authority.restoreOwnersFolder();
        default -> {}
      }
    }
    if (peer.authority.place(primary, replica, keys, choose(step, survivor)).isEmpty()) {
      if (random.nextInt(4) > 0) {
        peer.authority.forgetRefusedPlacements();
      }
      return;
    }
    peer.publish(primary, replica, keys, /* isReturn= */ false);
    switch (step) {
      case REPLACE -> peer.run(peer.addHost(coming));
      case NEW_KEY -> peer.changeKey(leaving);
      case SIGN_OFF -> peer.switchOthersOff();
      case SWAP, MOVE -> {}
    }
  }

  /** What {@code owner place} hears from the nodes, and what the owner adds. */
  private OwnerChoices choose(Step step, Host survivor) {
    List<CompleteCopy> complete =
        peer.holders().stream()
            .filter(host -> host.copy.status().serving())
            .map(host -> new CompleteCopy(host.copy.key, host.copy.status().filledUnderMillis()))
            .toList();
    // The word covers both nodes, so it is given only in a step that takes one away.
    boolean vouches =
        owner == Owner.VOUCHES_BLINDLY
            || (owner == Owner.VOUCHES_IF_SERVING
                && step != Step.SWAP
                && step != Step.SIGN_OFF
                && survivor.copy.status().serving());
    boolean signsOff = step == Step.SIGN_OFF;
    // There are no tokens here, so no step should be refused for their sake.
    Map<String, LastWriter> writers = new HashMap<>();
    peer.holders().forEach(host -> writers.put(host.copy.key, host.copy.status().lastWriter()));
    return new OwnerChoices(
        false, signsOff, vouches, true, complete, maybeTruePlace(signsOff), writers);
  }

  private @Nullable LogPlace maybeTruePlace(boolean signsOff) {
    return signsOff && random.nextBoolean() ? peer.secured.place() : null;
  }

  private void placeAnywhere() {
    int staying =
        random.nextInt(3) > 0 ? peer.holders().get(random.nextInt(2)).node : random.nextInt(NODES);
    int coming = nodeOtherThan(staying);
    Host original = peer.host(coming);
    List<Host> copyable = peer.holders();
    Step step = anyStep();
    boolean hasNewKey = step == Step.REPLACE || step == Step.NEW_KEY;
    List<String> keys = hasNewKey ? peer.withNewKey(coming) : peer.last().keys();
    if (random.nextInt(8) == 0) {
      if (authorityForgets) {
        peer.authority.loseHistory();
      } else {
        peer.authority.loseOwnersFolder();
      }
    }
    boolean signsOff = random.nextInt(3) == 0;
    int primary = random.nextBoolean() ? staying : coming;
    int replica = primary == staying ? coming : staying;
    force(primary, replica, keys, signsOff, maybeTruePlace(signsOff), random.nextInt(8) == 0);
    if (step == Step.NEW_KEY) {
      peer.changeKey(original);
    } else if (step == Step.REPLACE) {
      Host fresh = peer.addHost(coming);
      if (random.nextBoolean()) {
        Snapshot copied =
            snapshots.isEmpty() || random.nextBoolean()
                ? snapshotOf(copyable.get(random.nextInt(2)))
                : anySnapshot();
        fresh.crashOnto(copied.disk);
        fresh.copy.record = copied.record;
        fresh.copy.formerKeys = original.copy.formerKeys;
      }
    }
    if (signsOff) {
      peer.switchOthersOff();
    }
  }

  private void force(
      int primary,
      int replica,
      List<String> keys,
      boolean signsOff,
      @Nullable LogPlace place,
      boolean isReturn) {
    peer.authority.force(
        primary, replica, keys, new OwnerChoices(false, signsOff, false, true, List.of(), place));
    peer.publish(primary, replica, keys, isReturn);
  }

  private void harm(Host host) {
    switch (random.nextInt(6)) {
      case 0 -> host.crash();
      case 1 -> host.isCutOff = true;
      case 2 -> {
        if (trouble != Trouble.EVERYTHING
            && trouble != Trouble.OLD_DISKS
            && !host.edition.holds(host)
            && host.edition.lists(host)
            && random.nextBoolean()) {
          host.copy.replaceDisk(Image.EMPTY); // The operator deletes what a move has left.
        }
      }
      case 3 -> {
        host.isCutOff = false;
        if (owner == Owner.ASKS && trouble == Trouble.NONE && random.nextInt(4) == 0) {
          host.crash();
          host.copy.record = null;
        }
      }
      default -> host.isCutOff = false;
    }
  }

  private void harmDisk(Host host) {
    if (trouble == Trouble.NONE || trouble == Trouble.RETURNS) {
      harm(host);
    } else if (random.nextBoolean()) {
      peer.hosts.stream()
          .filter(any -> any.copy.store().lastVersion() > 0)
          .forEach(any -> snapshots.add(snapshotOf(any)));
    } else if (trouble == Trouble.EMPTIED_DISKS) {
      host.crashOnto(random.nextInt(4) > 0 ? Image.EMPTY : host.copy.disk().setAside(0));
    } else {
      turnBack(random.nextBoolean() ? host : peer.holders().get(random.nextInt(2)));
    }
  }

  /**
   * The worst moment for a machine to forget a directory is just after it has answered. It then
   * seeks its former partner, who hears of the move only afterwards.
   */
  private void goBackOnItsWord(Host host) {
    int earlier = host.edition.serial() - 1;
    if (earlier < host.oldestSerial || behind.stream().anyMatch(other -> other != host)) {
      return;
    }
    behind.add(host);
    host.crash();
    host.edition = peer.editions.get(earlier - 1);
    peer.run(host);
    peer.deliverAll();
  }

  private void turnBack(Host host) {
    if (behind.stream().anyMatch(other -> other != host)) {
      return;
    }
    behind.add(host);
    Snapshot old = snapshots.isEmpty() || random.nextInt(4) == 0 ? null : anySnapshot();
    if (old == null || (trouble == Trouble.OLD_DISKS && old.host != host)) {
      host.crashOnto(Image.EMPTY);
    } else {
      host.crashOnto(old.disk);
      if (random.nextInt(3) == 0) {
        host.crashOnto(old.disk.asBackup(random.nextBoolean() ? old.stamp : 0));
      }
    }
    if (trouble == Trouble.EVERYTHING && random.nextBoolean()) {
      host.copy.record = old == null ? null : old.record;
      int serial = random.nextInt(host.oldestSerial, host.edition.serial() + 1);
      host.edition = peer.editions.get(Math.max(serial, host.edition.serial() - 2) - 1);
    }
  }

  private Snapshot snapshotOf(Host host) {
    return new Snapshot(host, host.copy.disk(), host.copy.record, host.answer().stamp());
  }

  private Snapshot anySnapshot() {
    return snapshots.get(random.nextInt(snapshots.size()));
  }

  /** One signature brings the peer back from any disk that has all that clients have seen. */
  private void goOnFromAnyCompleteDisk() {
    for (int node = 0; node < NODES; node++) {
      SimulatedStore store = peer.host(node).copy.store();
      if (peer.seen.version() > 0
          && peer.seen.isIn(store)
          && !new Epochs(store, Standing.WRITTEN).summary(false, Standing.WRITTEN).isDamaged()) {
        int other = nodeOtherThan(node);
        force(node, other, peer.withNewKey(other), true, peer.seen.place(), false);
        var _ = peer.addHost(other);
        peer.switchOthersOff();
        check(takesWritesWithin(CALM_ROUNDS), "no recovery: %s", statuses());
        return;
      }
    }
  }

  /** Once every machine that is left has heard, writes resume, with at most one signature. */
  private void recover() {
    if (takesWritesWithin(CALM_ROUNDS / 2)) {
      return;
    }
    String reason = peer.holders().getFirst().copy.status().reason();
    Matcher command = COMMAND.matcher(reason);
    if (command.find() && mayNeedASignature(reason)) {
      sign(command);
    }
    check(takesWritesWithin(CALM_ROUNDS / 2), "no recovery: %s", statuses());
  }

  private void sign(Matcher command) {
    Edition last = peer.last();
    boolean signsOff = command.group(1) != null;
    LogPlace place = command.group(2) == null ? null : LogPlace.parse(command.group(2));
    peer.authority.forgetRefusedPlacements();
    var choices = new OwnerChoices(false, signsOff, false, true, List.of(), place);
    check(
        peer.authority.place(last.primary(), last.replica(), last.keys(), choices).isPresent(),
        "the authority refuses what the status asks for: %s",
        command.group());
    peer.publish(last.primary(), last.replica(), last.keys(), /* isReturn= */ false);
    if (signsOff) {
      peer.switchOthersOff();
    }
  }

  /**
   * Judged by what the simulation knows. The copy waits for a key that no machine has any more or
   * that is not believed, or for a write that was never acknowledged but that nobody can disprove.
   */
  private boolean mayNeedASignature(String reason) {
    boolean anyServes = peer.holders().stream().anyMatch(host -> host.copy.status().serving());
    Matcher write = LATER_WRITE.matcher(reason);
    if (write.find()) {
      return !anyServes && Long.parseLong(write.group(1)) > peer.acknowledged.size();
    }
    return peer.keysThatAreOut(peer.last()).stream()
        .filter(reason::contains)
        .anyMatch(key -> !canSayFarewell(key) || (!anyServes && !peer.believesFarewells));
  }

  private boolean canSayFarewell(String key) {
    return peer.hosts.stream().anyMatch(host -> host.copy.key.equals(key) && !host.isDestroyed);
  }

  private boolean takesWritesWithin(int rounds) {
    int wanted = peer.acknowledged.size() + 3;
    for (int round = 0; round < rounds && peer.acknowledged.size() < wanted; round++) {
      settleByTheRunbook();
      for (Host host : peer.hosts) {
        host.isCutOff = false;
        peer.adopt(host, peer.last());
        work(host);
      }
      peer.deliverAll();
    }
    return peer.acknowledged.size() >= wanted;
  }

  /**
   * A folder that a move left behind, or a swap of roles in mid-write, can bring back a write that
   * was never acknowledged. That needs an operator, just as in {@link Simulation}.
   */
  private void settleByTheRunbook() {
    Host primary = peer.holders().getFirst();
    Host replica = peer.holders().getLast();
    String reason = primary.copy.status().reason();
    boolean disowns =
        reason.startsWith(
            "the replica claims versions up to " + replica.copy.store().lastVersion() + ",");
    boolean isFork = reason.startsWith("the copies hold two histories");
    if ((disowns || isFork) && stampAge(replica) > stampAge(primary)) {
      replica.crashOnto(Image.EMPTY);
    } else if (disowns || (isFork && stampAge(primary) > stampAge(replica))) {
      primary.crashOnto(Image.EMPTY);
    }
    if (disowns || isFork) {
      primary.crash(); // It would not look again for a long while.
    }
  }

  private int stampAge(Host host) {
    return -peer.last().moves().indexOf(host.answer().stamp());
  }

  private List<Status> statuses() {
    return peer.holders().stream().map(host -> host.copy.status()).toList();
  }

  private void maybeCrash() {
    if (stormy && random.nextInt(1000) < crashesInThousand) {
      throw new SimulatedNode.Crash();
    }
  }
}
