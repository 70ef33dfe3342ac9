package org.peerlog.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Supplier;
import org.peerlog.directory.Directory;
import org.peerlog.directory.NodeAddress;
import org.peerlog.directory.Peer;
import org.peerlog.engine.wire.WitnessFrame;
import org.peerlog.engine.wire.WitnessFrame.Note;
import org.peerlog.process.Failures;
import org.peerlog.release.Release;
import org.peerlog.replication.Position;
import org.peerlog.replication.Reached;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.store.Snapshot;
import org.peerlog.transport.Links;
import org.peerlog.value.Text;

/**
 * Lets a node find out that its whole machine has gone back in time. When a query reads a copy, the
 * copy's node leaves a sealed note of what it has {@link Reached} with the query's origin. That
 * <em>witness</em> hands the note back whenever the two connect.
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

    final Set<Text> owedNotes = new HashSet<>();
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

  /** The links give no news of a first connection. */
  private void tick() {
    for (NodeAddress node : directory.get().nodes()) {
      if (links.wireVersion(node.id()) >= WitnessFrame.FIRST_WIRE_VERSION) {
        returnNotes(node.id());
      } else if (links.releases().of(node.id()) instanceof Release release
          && release.wire().newest() < WitnessFrame.FIRST_WIRE_VERSION) {
        stopAwaiting(node.id());
      }
    }
  }

  private synchronized void returnNotes(int node) {
    Witness witness = witness(node);
    witness.isTold = witness.isTold || send(node, new WitnessFrame.Return(held.from(node)));
  }

  private synchronized void stopAwaiting(int node) {
    if (awaited.remove(node) && awaited.isEmpty()) {
      copies.setAwaitingWitnesses(false);
    }
  }

  private void noteRead(Peer peer, long version, int node) {
    if (!peer.livesOn(node) && witness(node).versionsRead.getOrDefault(peer.name(), 0L) < version) {
      owe(node, peer.name(), version);
    }
  }

  private synchronized void owe(int node, Text peer, long version) {
    Witness witness = witness(node);
    witness.versionsRead.merge(peer, version, Math::max);
    witness.owedNotes.add(peer);
    deposit(node, witness);
  }

  /** Only with a witness that has been heard, lest a note replace one that shows a loss. */
  private void deposit(int node, Witness witness) {
    if (witness.isHeard) {
      witness.owedNotes.removeIf(peer -> deposit(node, peer));
    }
  }

  private boolean deposit(int node, Text peer) {
    if (!(copies.hosted(peer) instanceof HostedCopy copy)) {
      return true;
    }
    long placed = copy.status().filledUnderMillis();
    if (!(copy.open(new Pin.Latest()) instanceof Reading.Ready(Snapshot latest))) {
      return false;
    }
    if (copy.peer().primary() != self.node()) {
      // A primary that serves stops on no word but its own.
      var _ = send(copy.peer().primary(), new WitnessFrame.ReadBy(peer, node));
    }
    var note = seal(peer, latest.version(), latest.epoch(), placed);
    return send(node, new WitnessFrame.Deposit(note));
  }

  private Note seal(Text peer, long version, long epoch, long placedAtMillis) {
    long mac = new PositionMac(self.secret(), peer).ofNote(version, epoch, placedAtMillis);
    return new Note(peer, version, epoch, placedAtMillis, mac);
  }

  private synchronized void takeBack(int node, List<Note> notes) {
    Witness witness = witness(node);
    if (witness.isHeard) {
      return;
    }
    for (Note note : notes) {
      if (directory.get().peer(note.peer()) instanceof Peer peer
          && peer.livesOn(self.node())
          && note.equals(seal(note.peer(), note.version(), note.epoch(), note.placedAtMillis()))) {
        var place = new Position(note.version(), note.epoch());
        copies.recall(peer.name(), node, Reached.at(place, note.placedAtMillis()));
      }
    }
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
            && copies.hosted(name) instanceof HostedCopy copy) {
          noteRead(copy.peer(), copy.status().version(), reader);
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
        witness.owedNotes.addAll(witness.versionsRead.keySet());
      }
    }
    stopAwaiting(node);
    next.lost(node);
  }

  @Override
  public void restored(int node) {
    returnNotes(node);
    next.restored(node);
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
