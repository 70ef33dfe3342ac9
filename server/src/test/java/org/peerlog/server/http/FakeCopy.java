package org.peerlog.server.http;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Generations;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.SortedPage;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.copy.Backup;
import org.peerlog.peer.copy.Copy;
import org.peerlog.peer.copy.WriteHold;
import org.peerlog.peer.replication.CopyRole;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Status;
import org.peerlog.peer.replication.UnavailableException;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/** A copy at version 7 with one stored fact, which notes its writes and ends them as it is told. */
final class FakeCopy implements Copy, Snapshot {
  private static final long VERSION = 7;
  private static final Program PROGRAM = Program.parse(".decl e(n: int, t: text). .export e.");

  final List<Write> writes = new CopyOnWriteArrayList<>();
  volatile long forgottenBefore;
  final List<Set<String>> holds = new CopyOnWriteArrayList<>();
  private final Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
  volatile boolean formersHaveStopped = true;
  volatile Function<Integer, CompletableFuture<Long>> outcome =
      n -> CompletableFuture.completedFuture(VERSION + n);
  volatile Program programAtItsVersion = PROGRAM;
  volatile CopyState state = CopyState.SERVING;

  volatile boolean isStuck;
  volatile boolean isNew;
  volatile Supplier<Snapshot> facts = () -> this;

  /** The threads that have counted its facts or begun a backup. */
  final List<Thread> diskReaders = new CopyOnWriteArrayList<>();

  /** Runs in each watched read. */
  volatile Runnable onWatchedRead = () -> {};

  volatile Consumer<Executor> onHelp = _ -> {};
  volatile Runnable onHold = () -> {};
  volatile Runnable onBackup = () -> {};

  private final Peer peer;

  FakeCopy(Peer peer) {
    this.peer = peer;
  }

  @Override
  public Peer peer() {
    return peer;
  }

  @Override
  public boolean isStuck() {
    return isStuck;
  }

  @Override
  public CompletableFuture<Boolean> formersHaveStopped() {
    return CompletableFuture.completedFuture(formersHaveStopped);
  }

  @Override
  public Status status() {
    long readable = state == CopyState.SERVING ? VERSION : 0;
    return new Status(
        CopyRole.PRIMARY,
        state,
        readable,
        VERSION,
        true,
        List.of(
            new Status.OtherCopy(
                peer().replica(), new Status.Contact(state, VERSION), true, 0, "")),
        "");
  }

  @Override
  public CompletableFuture<Long> write(Write write) {
    writes.add(write);
    return outcome.apply(writes.size());
  }

  @Override
  public CompletableFuture<Long> write(Write write, Executor helper) {
    onHelp.accept(helper);
    return write(write);
  }

  @Override
  public CompletableFuture<Long> acknowledgedVersion() {
    return outcome
        .apply(0)
        .thenApply(_ -> ((Reading.Ready) open(new Pin.Latest())).snapshot().version());
  }

  @Override
  public CompletableFuture<Long> forget(long before) {
    forgottenBefore = before;
    return CompletableFuture.completedFuture(before);
  }

  @Override
  public WriteHold holdWrites(Set<String> relations) {
    holds.add(Set.copyOf(relations));
    onHold.run();
    return new WriteHold() {
      @Override
      public CompletableFuture<Long> write(Write write) {
        return FakeCopy.this.write(write);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Path scratchFolder() {
    return scratch;
  }

  @Override
  public SortedPage readSorted(Index index, byte @Nullable [] from, int mostFacts) {
    byte[] fact = SortKeys.of(new Value[] {Value.of(1), Value.of("one")}, 0);
    boolean isPast = from != null && SortKeys.compareRows(fact, from) < 0;
    return new SortedPage(isPast ? List.of() : List.of(fact), null);
  }

  @Override
  public Reading openWatched(Pin pin) {
    onWatchedRead.run();
    return open(pin);
  }

  @Override
  public Reading open(Pin pin) {
    if (state != CopyState.SERVING) {
      return new Reading.Unavailable();
    }
    return pin instanceof Pin.AsOf(long version) && version > VERSION
        ? new Reading.VersionGone("in the future")
        : new Reading.Ready(facts.get());
  }

  @Override
  public Backup backUp() {
    onBackup.run();
    diskReaders.add(Thread.currentThread());
    throw new UnavailableException("this copy has no disk");
  }

  @Override
  public Map<String, Long> relationSizes() {
    diskReaders.add(Thread.currentThread());
    return Map.of("e", 1L);
  }

  @Override
  public long version() {
    return isNew ? 0 : VERSION;
  }

  @Override
  public Program program() {
    return programAtItsVersion;
  }

  @Override
  public Program currentProgram() {
    return PROGRAM;
  }

  @Override
  public long epoch() {
    return 1;
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return false;
  }

  @Override
  public long generation() {
    return Generations.of(program());
  }

  @Override
  public Page read(Index index, Value[] key) {
    return key.length > 0 && !key[0].equals(Value.of(1))
        ? Page.EMPTY
        : new Page(new Value[] {Value.of(1), Value.of("one")}, 1, null);
  }
}
