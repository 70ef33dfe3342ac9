package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * Restores one peer again and again, with power cuts, old disks, old folders and late witnesses. A
 * model that knows only lists of writes says what must follow:
 *
 * <ul>
 *   <li>the peer stops if and only if a note shows a write that is missing and not signed away;
 *   <li>no number is given to two states;
 *   <li>a conditional write is taken only on its own state, and refused only if that has gone;
 *   <li>it gets a plain conflict only if a write has followed that state.
 * </ul>
 */
final class RestoresSimulation {
  private static final int STEPS = 40;

  /** What a note stands for: the writes that the peer had, after so many signatures. */
  private record Knowledge(List<String> writes, int signatures) {}

  private record Note(Reached reached, Knowledge knowledge) {}

  private record Folders(
      Reached primarys,
      @Nullable CopyRecord primarysRecord,
      Reached replicas,
      @Nullable CopyRecord replicasRecord,
      Knowledge knowledge) {}

  private final SplittableRandom random;
  private final Pair pair;
  private final List<Image> backups = new ArrayList<>();
  private final List<Image> disks = new ArrayList<>();
  private final List<Folders> folders = new ArrayList<>();
  private final List<Note> witnessed = new ArrayList<>();
  private final Map<Long, List<String>> served = new HashMap<>();
  private final Set<Long> numbersOfWrites = new HashSet<>(List.of(0L));
  private final List<String> story = new ArrayList<>();

  private List<String> writes = List.of();

  /** The owner's last signature names a state, which the peer must go on from. */
  private List<String> signedState = List.of();

  private long signedVersion;
  private Knowledge noted = new Knowledge(List.of(), 0);
  private int signatures;
  private int names;
  private int harmlessRestores;

  /** The last that the writer was told. */
  private long clientsVersion;

  /** Whether that ends a skip which no log has, and which the primary's node no longer notes. */
  private boolean mayBeForgotten;

  RestoresSimulation(long seed) {
    random = new SplittableRandom(seed);
    pair = new Pair(random.nextBoolean() ? 1 : 1000, random);
  }

  /**
   * Returns the fewer of the true losses and the harmless restores; throws if the model is not met.
   */
  int run() {
    write();
    for (int step = 0; step < STEPS; step++) {
      save();
      switch (random.nextInt(10)) {
        case 0, 1 -> write();
        case 2 -> readVersion();
        case 3, 4, 5 -> restore();
        case 6 -> restoreOneCopy();
        case 7 -> putOneOldDiskBack();
        case 8 -> putTwoOldDisksBack();
        default -> handNoteBack();
      }
    }
    return Math.min(signatures, harmlessRestores);
  }

  private void save() {
    pair.primary.tick(Replicator.UNSAVED_TICKS);
    pair.settle();
    if (backups.isEmpty() || random.nextBoolean()) {
      backups.add(pair.primary.disk().asBackup(pair.primary.status().stamp()));
    }
    disks.add(pair.primary.disk());
    folders.add(
        new Folders(
            pair.primary.reached,
            pair.primary.record,
            pair.replica.reached,
            pair.replica.record,
            noted));
    witnessed.add(new Note(pair.primary.reached, noted));
  }

  private void readVersion() {
    story.add("read");
    clientsVersion = pair.primary.status().version();
    mayBeForgotten = false;
  }

  private void write() {
    String name = "w" + ++names;
    story.add(name + " if " + clientsVersion);
    CompletableFuture<Long> outcome = pair.send(SimulatedStore.write(name, clientsVersion));
    pair.settle();
    boolean isSameState = served.getOrDefault(clientsVersion, List.of()).equals(writes);
    if (outcome.isCompletedExceptionally()) {
      require(outcome.exceptionNow() instanceof ConflictException, "the write failed");
      require(!isSameState || mayBeForgotten, "refused, though no write has followed");
      List<String> named = served.getOrDefault(clientsVersion, List.of());
      require(
          ((ConflictException) outcome.exceptionNow()).isVersionGone()
              || (writes.size() > named.size() && hasAll(named)),
          "the refusal says that a write has followed, and none has");
    } else {
      require(isSameState, "taken on top of another state");
      writes = Pair.writesIn(pair.primary.disk().content());
    }
    judge(/* isLoss= */ false);
    readVersion();
  }

  private void restore() {
    Image backup = recentOf(backups);
    boolean isAtPrimary = random.nextBoolean();
    story.add("restore " + backup.content() + " at the primary: " + isAtPrimary);
    if (random.nextInt(3) == 0) {
      story.add("with old folders");
      Folders old = recentOf(folders);
      cutPower();
      pair.primary.reached = old.primarys;
      pair.primary.record = old.primarysRecord;
      pair.replica.reached = old.replicas;
      pair.replica.record = old.replicasRecord;
      noted = old.knowledge;
      mayBeForgotten |= !isWrite(clientsVersion);
    }
    int before = signatures;
    goBackTo(backup, isAtPrimary ? backup : Image.EMPTY, isAtPrimary ? Image.EMPTY : backup);
    harmlessRestores += signatures == before ? 1 : 0;
  }

  private void putTwoOldDisksBack() {
    Image old = recentOf(disks);
    story.add("both go back to " + old.content());
    goBackTo(old, old, old);
  }

  private void goBackTo(Image state, Image primarys, Image replicas) {
    List<String> had = writes;
    writes = Pair.writesIn(state.content());
    // A node remembers only the last skip, and only while nothing else has been served.
    mayBeForgotten |=
        !isWrite(clientsVersion)
            && (clientsVersion != pair.primary.status().version() || !had.equals(writes));
    cutPower();
    pair.restartBoth(primarys, replicas);
    List<String> bySignedVersion = state.content().stream().limit(signedVersion).toList();
    judge(isMissing(noted) || !Pair.writesIn(bySignedVersion).equals(signedState));
  }

  private boolean isWrite(long version) {
    return numbersOfWrites.contains(version);
  }

  private void restoreOneCopy() {
    Image backup = recentOf(backups);
    if (hasAll(Pair.writesIn(backup.content()))) {
      story.add("restore one copy from " + backup.content());
      replaceOneDisk(backup);
    }
  }

  private void putOneOldDiskBack() {
    Image old = recentOf(disks);
    if (hasAll(Pair.writesIn(old.content()))) {
      story.add("one goes back to " + old.content());
      replaceOneDisk(old);
    }
  }

  private void replaceOneDisk(Image disk) {
    boolean isAtPrimary = random.nextBoolean();
    story.add("at the primary: " + isAtPrimary);
    cutPower();
    pair.restartBoth(
        isAtPrimary ? disk : pair.primary.disk(), isAtPrimary ? pair.replica.disk() : disk);
    judge(/* isLoss= */ false);
  }

  private void handNoteBack() {
    Note note = witnessed.get(random.nextInt(witnessed.size()));
    story.add("a witness returns " + note);
    pair.primary.returnedNotes.add(note.reached);
    pair.primary.flush();
    judge(isMissing(note.knowledge));
  }

  private void cutPower() {
    pair.primary.cutPower();
    pair.replica.cutPower();
  }

  private boolean isMissing(Knowledge known) {
    return known.signatures == signatures && !hasAll(known.writes);
  }

  private void judge(boolean isLoss) {
    pair.settle();
    if (isLoss) {
      require(
          !pair.primary.status().serving() && !pair.replica.status().serving(),
          "it serves without a known write");
      story.add("sign");
      signedVersion = pair.primary.store().lastVersion();
      pair.signToGoOn();
      signatures++;
      signedState = writes;
    }
    for (SimulatedNode node : List.of(pair.primary, pair.replica)) {
      require(node.status().paired(), "it has lost nothing, and says: " + node.status().reason());
      require(Pair.latest(node).equals(writes), "it serves " + Pair.latest(node));
    }
    long version = pair.primary.status().version();
    served.putIfAbsent(version, writes);
    if (!pair.primary.disk().content().getLast().isEmpty()) {
      numbersOfWrites.add(version);
    }
    served.forEach(this::requireSameOrGone);
    noted = new Knowledge(writes, signatures);
  }

  private void requireSameOrGone(long version, List<String> state) {
    if (pair.replica.open(new Pin.AsOf(version)) instanceof Reading.Ready ready) {
      List<String> now = Pair.writesIn(((SimulatedStore.View) ready.snapshot()).content());
      require(now.equals(state), "version %d was %s, and is %s".formatted(version, state, now));
    }
  }

  private boolean hasAll(List<String> some) {
    return writes.containsAll(some);
  }

  private <T> T recentOf(List<T> all) {
    return all.get(all.size() - 1 - random.nextInt(Math.min(all.size(), 4)));
  }

  private void require(boolean holds, String problem) {
    check(holds, "%s, after %s", problem, story);
  }
}
