package org.peerlog.peer.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.WitnessFrame;
import org.peerlog.datalog.engine.wire.WitnessFrame.Note;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.replication.Position;
import org.peerlog.peer.replication.Reached;
import org.peerlog.peer.replication.Status;

/**
 * Lets a node find out that its whole machine has gone back in time. When a query reads a peer,
 * each copy's node leaves a sealed note of what it has {@link Reached} with the query's origin.
 * That <em>witness</em> hands the note back whenever the two connect.
 *
 * <p>Invariant: a node believes only its own seal. So a witness can show a loss but can't invent
 * one, and by its silence it can delay a start by {@link #PATIENCE_MILLIS} at most.
 *
 * <p>It listens on the query lane, which joins all nodes, and passes on what is not its own.
 */
public final class Witnesses implements Links.Listener, AutoCloseable {
  private static final long PATIENCE_MILLIS = 5000;

  /** A node that the directory has forgotten can't be asked, but dials again within this time. */
  private static final long CALLERS_MILLIS = 2000;

  private static final int ANY_CALLER = -1;
  private static final long TICK_MILLIS = 100;

  /** Another node. Its flags are of the present connection. */
  private static final class Witness {
    /** By peer. It is read without the lock. */
    final Map<Text, Long> versionsRead = new ConcurrentHashMap<>();

    /** By peer, the version that the copy must have before it leaves its note. */
    final Map<Text, Long> owedNotes = new HashMap<>();

    boolean isHeard;
    boolean isTold;
  }

  private final Copies.Identity self;
  private final Copies copies;
  private final Supplier<Directory> directory;
  private final Links links;
  private final Links.Listener next;
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("witnesses").daemon().factory());
  private final HeldNotes held;
  private final Map<Integer, Witness> byNode = new ConcurrentHashMap<>();
  private final Set<Integer> awaited = new HashSet<>();

  public Witnesses(
      Copies.Identity self,
      Copies copies,
      Supplier<Directory> directory,
      Links links,
      Links.Listener next) {
    this.self = self;
    this.copies = copies;
    this.directory = directory;
    this.links = links;
    this.next = next;
    held = new HeldNotes(self.folder().resolve("witnessed"), thread);
    if (Copies.hasRecords(self.folder())) {
      awaited.addAll(otherNodes());
      copies.setAwaitingWitnesses(true);
    }
  }

  /** Once the links have started, and before the copies do. */
  public synchronized void start() {
    copies.onRead(this::noteRead);
    List<Integer> nodes = List.copyOf(awaited);
    nodes.forEach(links::probe);
    awaited.add(ANY_CALLER);
    var _ =
        thread.schedule(
            Failures.guarded(() -> stopAwaiting(ANY_CALLER)), CALLERS_MILLIS, MILLISECONDS);
    var _ =
        thread.scheduleWithFixedDelay(Failures.guarded(this::tick), 0, TICK_MILLIS, MILLISECONDS);
    Runnable giveUp = () -> nodes.forEach(this::stopAwaiting);
    var _ = thread.schedule(Failures.guarded(giveUp), PATIENCE_MILLIS, MILLISECONDS);
  }

  private List<Integer> otherNodes() {
    return directory.get().nodes().stream()
        .map(NodeAddress::id)
        .filter(id -> id != self.node())
        .toList();
  }

  /** The links give no news of a first connection, nor the copies of beginning to serve. */
  private void tick() {
    for (NodeAddress node : directory.get().nodes()) {
      if (links.wireVersion(node.id()) >= WitnessFrame.FIRST_WIRE_VERSION) {
        returnNotes(node.id());
        deposit(node.id(), witness(node.id()));
      } else if (links.releases().of(node.id()) instanceof Release release
          && release.wire().newest() < WitnessFrame.FIRST_WIRE_VERSION) {
        stopAwaiting(node.id());
      }
    }
  }

  private synchronized void returnNotes(int node) {
    Witness witness = witness(node);
    witness.isTold = witness.isTold || send(node, new WitnessFrame.Return(notesFor(node)));
  }

  /** Its own, and its partners', which show it the reads that it has missed. */
  private List<Note> notesFor(int node) {
    Set<Integer> senders = new HashSet<>(List.of(node));
    directory.get().peers().stream()
        .filter(peer -> peer.livesOn(node))
        .forEach(peer -> senders.addAll(peer.nodes()));
    return senders.stream()
        .flatMap(
            sender ->
                held.from(sender).stream()
                    .filter(note -> sender == node || holds(node, note.peer())))
        .toList();
  }

  private synchronized void stopAwaiting(int node) {
    if (awaited.remove(node) && awaited.isEmpty()) {
      copies.setAwaitingWitnesses(false);
    }
  }

  private void noteRead(Peer peer, long version, int node) {
    if (!peer.livesOn(node) && witness(node).versionsRead.getOrDefault(peer.name(), 0L) < version) {
      owe(node, peer.name(), version);
      // Each copy believes only its own seal, and may be the only one that the witness meets.
      for (int other : peer.othersThan(self.node())) {
        var _ = send(other, new WitnessFrame.ReadBy(peer.name(), node));
      }
    }
  }

  private synchronized void owe(int node, Text peer, long version) {
    Witness witness = witness(node);
    witness.versionsRead.merge(peer, version, Math::max);
    witness.owedNotes.put(peer, 0L);
    deposit(node, witness);
  }

  /** Only with a witness that has been heard, lest a note replace one that shows a loss. */
  private synchronized void deposit(int node, Witness witness) {
    if (witness.isHeard) {
      witness.owedNotes.entrySet().removeIf(owed -> deposit(node, owed.getKey(), owed.getValue()));
    }
  }

  private boolean deposit(int node, Text peer, long leastVersion) {
    if (!(copies.hosted(peer) instanceof HostedCopy copy)) {
      return true;
    }
    // A replica has secured a version before its primary serves it, but shows it only afterwards.
    Status status = copy.status();
    if (!status.serving()
        || status.safeVersion() < leastVersion
        || !(copy.open(new Pin.Served(status.safeVersion()))
            instanceof Reading.Ready(Snapshot safe))) {
      return false;
    }
    var note = seal(peer, safe.version(), safe.epoch(), status.filledUnderMillis());
    return send(node, new WitnessFrame.Deposit(note));
  }

  private Note seal(Text peer, long version, long epoch, long placedAtMillis) {
    long mac = new PositionMac(self.secret().get(), peer).ofNote(version, epoch, placedAtMillis);
    return new Note(peer, version, epoch, placedAtMillis, mac);
  }

  private synchronized void takeBack(int node, List<Note> notes) {
    Witness witness = witness(node);
    if (witness.isHeard) {
      return;
    }
    Map<Text, Long> own = new HashMap<>();
    Map<Text, Long> partners = new HashMap<>();
    for (Note note : notes) {
      if (!holds(self.node(), note.peer())) {
        continue;
      }
      if (note.equals(seal(note.peer(), note.version(), note.epoch(), note.placedAtMillis()))) {
        var place = new Position(note.version(), note.epoch());
        copies.recall(note.peer(), node, Reached.at(place, note.placedAtMillis()));
        own.put(note.peer(), note.version());
      } else {
        partners.merge(note.peer(), note.version(), Math::max);
      }
    }
    partners.forEach(
        (peer, version) -> {
          if (version > own.getOrDefault(peer, 0L)) {
            witness.owedNotes.putIfAbsent(peer, version);
          }
        });
    witness.isHeard = true;
    stopAwaiting(node);
    deposit(node, witness);
  }

  private boolean send(int node, WitnessFrame frame) {
    if (links.wireVersion(node) < WitnessFrame.FIRST_WIRE_VERSION) {
      return false;
    }
    links.send(node, frame.encode());
    links.flush();
    return true;
  }

  private Witness witness(int node) {
    return byNode.computeIfAbsent(node, _ -> new Witness());
  }

  private boolean holds(int node, Text name) {
    return directory.get().peer(name) instanceof Peer peer && peer.livesOn(node);
  }

  @Override
  public void received(int node, byte[] frame) {
    switch (WitnessFrame.decode(frame)) {
      case null -> next.received(node, frame);
      case WitnessFrame.Return(List<Note> notes) -> {
        returnNotes(node);
        takeBack(node, notes);
      }
      case WitnessFrame.Deposit(Note note) -> {
        if (holds(node, note.peer())) {
          held.keep(node, note);
        }
      }
      case WitnessFrame.ReadBy(Text name, int reader) -> {
        if (holds(node, name)
            && directory.get().node(reader) != null
            && copies.hosted(name) instanceof HostedCopy copy
            && !copy.peer().livesOn(reader)) {
          owe(reader, name, /* version= */ 0); // It has read none here.
        }
      }
    }
  }

  @Override
  public void lost(int node) {
    if (byNode.get(node) instanceof Witness witness) {
      synchronized (this) {
        witness.isHeard = false;
        witness.isTold = false;
        witness.versionsRead.keySet().forEach(peer -> witness.owedNotes.put(peer, 0L));
      }
    }
    stopAwaiting(node);
    next.lost(node);
  }

  @Override
  public void restored(int node) {
    returnNotes(node);
    repeatReads(node);
    next.restored(node);
  }

  private void repeatReads(int partner) {
    for (Peer peer : directory.get().peers()) {
      if (peer.livesOn(self.node()) && peer.livesOn(partner)) {
        byNode.forEach(
            (reader, witness) -> {
              if (witness.versionsRead.getOrDefault(peer.name(), 0L) > 0) {
                var _ = send(partner, new WitnessFrame.ReadBy(peer.name(), reader));
              }
            });
      }
    }
  }

  @Override
  public void suspected(int node) {
    next.suspected(node);
  }

  @Override
  public void cleared(int node) {
    next.cleared(node);
  }

  /** After the links have closed. */
  @Override
  public void close() {
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    thread.close();
  }
}
