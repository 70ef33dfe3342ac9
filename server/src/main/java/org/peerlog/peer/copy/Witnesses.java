package org.peerlog.peer.copy;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.WitnessFrame;
import org.peerlog.datalog.engine.wire.WitnessFrame.Note;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.replication.Position;
import org.peerlog.peer.replication.Reached;

/**
 * Lets a node find out that its whole machine has gone back in time. When a query reads a peer,
 * each copy's node leaves a sealed note of what it has {@link Reached} with the query's origin.
 * That <em>witness</em> hands the note back whenever the two connect. The copy that is read carries
 * its partners' {@link CopyNotes} too, in one frame that leaves with its reply.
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

  /** Of one peer, from one witness: one from each copy. Of any more, the newest counts. */
  private static final int MOST_OWN_NOTES = WitnessFrame.MOST_COPIES;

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

    long lastRead(Text peer) {
      return versionsRead.getOrDefault(peer, 0L);
    }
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
        if (deposit(node.id(), witness(node.id()))) {
          links.flush();
        }
      } else if (links.releases().of(node.id()) instanceof Release release
          && release.wire().newest() < WitnessFrame.FIRST_WIRE_VERSION) {
        stopAwaiting(node.id());
      }
    }
  }

  private synchronized void returnNotes(int node) {
    Witness witness = witness(node);
    if (!witness.isTold) {
      witness.isTold = send(node, new WitnessFrame.Return(notesFor(node)));
      links.flush();
    }
  }

  /** Its own, and its partners', which show it the reads that it has missed. */
  private List<Note> notesFor(int node) {
    return held.of(node, peer -> holds(node, peer));
  }

  private synchronized void stopAwaiting(int node) {
    if (awaited.remove(node) && awaited.isEmpty()) {
      copies.setAwaitingWitnesses(false);
    }
  }

  /** On a query's worker, whose next flush sends these frames with its own. */
  private void noteRead(Peer peer, long version, int node) {
    long lastRead = peer.livesOn(node) ? version : witness(node).lastRead(peer.name());
    if (lastRead < version) {
      Map<Integer, Note> left = owe(node, peer.name(), version);
      // Each copy believes only its own seal, and may be the only one that the witness meets.
      // It is told of a new reader in any case, so that it can renew a note that was lost.
      for (int other : peer.othersThan(self.node())) {
        if (lastRead == 0 || !(left.get(other) instanceof Note note && note.version() >= version)) {
          var _ = send(other, new WitnessFrame.ReadBy(peer.name(), node));
        }
      }
    }
  }

  /** Returns the notes that it has left at once, by their sealers. */
  private synchronized Map<Integer, Note> owe(int node, Text peer, long version) {
    Witness witness = witness(node);
    witness.versionsRead.merge(peer, version, Math::max);
    if (witness.isHeard && deposit(node, peer, 0) instanceof Map<Integer, Note> left) {
      witness.owedNotes.remove(peer);
      return left;
    }
    witness.owedNotes.put(peer, 0L);
    return Map.of();
  }

  /**
   * Only with a witness that has been heard, lest a note replace one that shows a loss. Returns
   * whether there is something to flush.
   */
  private synchronized boolean deposit(int node, Witness witness) {
    return witness.isHeard
        && witness
            .owedNotes
            .entrySet()
            .removeIf(owed -> deposit(node, owed.getKey(), owed.getValue()) != null);
  }

  /** Null if the note is still owed. */
  private @Nullable Map<Integer, Note> deposit(int node, Text peer, long leastVersion) {
    if (!(copies.hosted(peer) instanceof HostedCopy copy)) {
      return Map.of();
    }
    if (!(copy.notes().own() instanceof Note own) || own.version() < leastVersion) {
      return null;
    }
    Map<Integer, Note> notes = new HashMap<>(Map.of(self.node(), own));
    if (links.wireVersion(node) < WitnessFrame.FIRST_WITH_CARRIED_NOTES) {
      return send(node, new WitnessFrame.Deposit(own)) ? notes : null;
    }
    for (int other : copy.peer().othersThan(self.node())) {
      if (copy.notes().of(other) instanceof Note carried) {
        notes.put(other, carried);
      }
    }
    return send(node, new WitnessFrame.DepositAll(notes)) ? notes : null;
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
    Map<Text, Integer> places = new HashMap<>();
    for (Note note : notes.stream().sorted(comparingLong(Note::version)).toList()) {
      if (!holds(self.node(), note.peer())) {
        continue;
      }
      if (note.equals(seal(note.peer(), note.version(), note.epoch(), note.placedAtMillis()))) {
        var place = new Position(note.version(), note.epoch());
        int number = Math.min(places.merge(note.peer(), 1, Integer::sum), MOST_OWN_NOTES);
        var source = new ReturnedNotes.Source(node, number);
        copies.recall(note.peer(), source, Reached.at(place, note.placedAtMillis()));
        own.merge(note.peer(), note.version(), Math::max);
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
    if (deposit(node, witness)) {
      links.flush();
    }
  }

  /** It leaves with the next flush. */
  private boolean send(int node, WitnessFrame frame) {
    if (links.wireVersion(node) < WitnessFrame.FIRST_WIRE_VERSION) {
      return false;
    }
    links.send(node, frame.encode());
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
          held.keep(node, node, note);
        }
      }
      case WitnessFrame.DepositAll(Map<Integer, Note> bySealer) ->
          bySealer.forEach(
              (sealer, note) -> {
                if (holds(node, note.peer()) && holds(sealer, note.peer())) {
                  held.keep(node, sealer, note);
                }
              });
      case WitnessFrame.ReadBy(Text name, int reader) -> {
        if (holds(node, name)
            && directory.get().node(reader) != null
            && copies.hosted(name) instanceof HostedCopy copy
            && !copy.peer().livesOn(reader)) {
          var _ = owe(reader, name, /* version= */ 0); // It has read none here.
          links.flush();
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
              if (witness.lastRead(peer.name()) > 0) {
                var _ = send(partner, new WitnessFrame.ReadBy(peer.name(), reader));
              }
            });
      }
    }
    links.flush();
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
    held.close();
  }
}
