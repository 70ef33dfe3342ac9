package org.peerlog.peer.copy;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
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
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.replication.Position;
import org.peerlog.peer.replication.Reached;
import org.peerlog.peer.replication.Status;

/**
 * Lets a node find out that its whole machine has gone back in time. Each copy leaves a sealed note
 * of what it has {@link Reached} with its {@link FixedWitnesses} within a second of each write or
 * order to forget, and with a query's origin when that reads it. Such a <em>witness</em> hands the
 * note back whenever the two connect. A copy carries its partners' {@link CopyNotes} too, in the
 * same frame.
 *
 * <p>A node that has a second volume is also its own witness there.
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

  /** Writes that come quicker than this share a note. */
  private static final long ANNOUNCE_MILLIS = 500;

  /** Another node. Its flags are of the present connection. */
  private static final class Witness {
    /** By peer. It is read without the lock. */
    final Map<Text, Long> versionsRead = new ConcurrentHashMap<>();

    /** By peer, the version that the copy must have before it leaves its note. */
    final Map<Text, Long> owedNotes = new HashMap<>();

    /** By peer, the last that this node's copy has left there. */
    final Map<Text, Note> notesLeft = new HashMap<>();

    final Map<Text, Forgotten> ordersLeft = new HashMap<>();

    boolean isHeard;
    boolean isTold;
    boolean hasReturnedOrders;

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
  private final WitnessFolders held;
  private final FixedWitnesses fixed;
  private @Nullable WitnessFolders onOtherVolume;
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
    held = WitnessFolders.in(self.folder(), thread);
    fixed = new FixedWitnesses(self.node());
    if (Copies.hasRecords(self.folder())) {
      awaited.addAll(otherNodes());
      copies.setAwaitingWitnesses(true);
    }
  }

  /** Before the {@link #start}. That folder is not to go back in time with the node's own. */
  public synchronized void alsoKeepOwnNotesIn(Path folder) {
    onOtherVolume = WitnessFolders.in(folder, thread);
    takeBackOrders(self.node(), onOtherVolume.orders().of(self.node(), _ -> false));
    takeBack(self.node(), onOtherVolume.notes().of(self.node(), _ -> false));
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

  /** After the {@link #start}. */
  public void announceRegularly() {
    var _ =
        thread.scheduleWithFixedDelay(
            Failures.guarded(this::announce), ANNOUNCE_MILLIS, ANNOUNCE_MILLIS, MILLISECONDS);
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
      if (links.isConnected(node.id())
          && links.wireVersion(node.id()) >= WitnessFrame.FIRST_WIRE_VERSION) {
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

  /**
   * Leaves each copy's news with its fixed witnesses, and waits for no reply. A node that is
   * stopping calls it once more, before its links close.
   */
  public void announce() {
    for (HostedCopy copy : copies.hosted()) {
      if (copy.status() instanceof Status status && status.serving() && status.safeVersion() > 0) {
        announce(copy, status);
      }
    }
    links.flush();
  }

  private synchronized void announce(HostedCopy copy, Status status) {
    if (onOtherVolume != null) {
      announce(copy, status, self.node());
    }
    fixed.of(copy.peer(), directory.get()).forEach(node -> announce(copy, status, node));
  }

  private void announce(HostedCopy copy, Status status, int node) {
    Text peer = copy.peer().name();
    Witness witness = witness(node);
    Forgotten order = copy.notes().order();
    boolean lacksNote =
        !(witness.notesLeft.get(peer) instanceof Note left
            && left.version() == status.safeVersion()
            && left.placedAtMillis() == status.filledUnderMillis());
    boolean lacksOrder =
        order.before() > 0
            && !order.equals(witness.ordersLeft.get(peer))
            && wireVersion(node) >= WitnessFrame.FIRST_WITH_ORDERS;
    if (lacksNote || lacksOrder) {
      links.probe(node); // It dials, or shows a silent witness, which another then replaces.
    }
    if (lacksNote && (!witness.isHeard || deposit(node, peer, 0) == null)) {
      witness.owedNotes.putIfAbsent(peer, 0L);
    }
    if (lacksOrder
        && witness.isHeard
        && send(node, new WitnessFrame.DepositOrder(copy.notes().seal(order)))) {
      witness.ordersLeft.put(peer, order);
    }
  }

  private synchronized void returnNotes(int node) {
    Witness witness = witness(node);
    if (!witness.isTold && node != self.node()) {
      List<Note> orders = held.orders().of(node, _ -> false);
      if (!orders.isEmpty() && wireVersion(node) >= WitnessFrame.FIRST_WITH_ORDERS) {
        var _ = send(node, new WitnessFrame.ReturnOrders(orders));
      }
      witness.isTold = send(node, new WitnessFrame.Return(notesFor(node)));
      links.flush();
    }
  }

  /** Its own, and its partners', which show it the reads that it has missed. */
  private List<Note> notesFor(int node) {
    return held.notes().of(node, peer -> holds(node, peer));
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
    if (copies.hasNotesToJudge(peer) // One may show a loss, and must not be replaced meanwhile.
        || !(copy.notes().own() instanceof Note own)
        || own.version() < leastVersion) {
      return null;
    }
    Map<Integer, Note> notes = new HashMap<>(Map.of(self.node(), own));
    boolean takesCarried = wireVersion(node) >= WitnessFrame.FIRST_WITH_CARRIED_NOTES;
    for (int other : copy.peer().othersThan(self.node())) {
      if (takesCarried && copy.notes().of(other) instanceof Note carried) {
        notes.put(other, carried);
      }
    }
    if (!send(
        node, takesCarried ? new WitnessFrame.DepositAll(notes) : new WitnessFrame.Deposit(own))) {
      return null;
    }
    witness(node).notesLeft.put(peer, own);
    return notes;
  }

  private Note seal(Text peer, long version, long epoch, long placedAtMillis) {
    long mac = new PositionMac(self.secret().get(), peer).ofNote(version, epoch, placedAtMillis);
    return new Note(peer, version, epoch, placedAtMillis, mac);
  }

  private synchronized void takeBackOrders(int node, List<Note> orders) {
    Witness witness = witness(node);
    if (witness.hasReturnedOrders) {
      return;
    }
    witness.hasReturnedOrders = true;
    for (Note order : orders) {
      if (holds(self.node(), order.peer())
          && order.mac()
              == new PositionMac(self.secret().get(), order.peer())
                  .ofOrder(order.version(), order.epoch())) {
        var source = new ReturnedNotes.Source(node, ReturnedNotes.Source.ORDER);
        copies.recall(
            order.peer(), source, Reached.of(new Forgotten(order.version(), order.epoch())));
      }
    }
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
    if (wireVersion(node) < WitnessFrame.FIRST_WIRE_VERSION) {
      return false;
    }
    if (node != self.node()) {
      links.send(node, frame.encode());
    } else if (onOtherVolume != null) {
      keep(node, frame, onOtherVolume);
    }
    return true;
  }

  private int wireVersion(int node) {
    return node == self.node() ? Release.CURRENT.wire().newest() : links.wireVersion(node);
  }

  private void keep(int sender, WitnessFrame deposit, WitnessFolders folders) {
    if (deposit instanceof WitnessFrame.Deposit(Note note)) {
      keep(sender, sender, note, folders.notes());
    } else if (deposit instanceof WitnessFrame.DepositAll(Map<Integer, Note> bySealer)) {
      bySealer.forEach((sealer, note) -> keep(sender, sealer, note, folders.notes()));
    } else if (deposit instanceof WitnessFrame.DepositOrder(Note order)) {
      keep(sender, sender, order, folders.orders());
    }
  }

  private void keep(int sender, int sealer, Note note, HeldNotes file) {
    if (holds(sender, note.peer()) && holds(sealer, note.peer())) {
      file.keep(sender, sealer, note);
    }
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
      case WitnessFrame.ReturnOrders(List<Note> orders) -> takeBackOrders(node, orders);
      case WitnessFrame.ReadBy(Text name, int reader) -> {
        if (holds(node, name)
            && directory.get().node(reader) != null
            && copies.hosted(name) instanceof HostedCopy copy
            && !copy.peer().livesOn(reader)) {
          var _ = owe(reader, name, /* version= */ 0); // It has read none here.
          links.flush();
        }
      }
      case WitnessFrame deposit -> keep(node, deposit, held);
    }
  }

  @Override
  public void lost(int node) {
    fixed.setAway(node, true);
    if (byNode.get(node) instanceof Witness witness) {
      synchronized (this) {
        witness.isHeard = false;
        witness.isTold = false;
        witness.hasReturnedOrders = false;
        witness.notesLeft.clear();
        witness.ordersLeft.clear();
        witness.versionsRead.keySet().forEach(peer -> witness.owedNotes.put(peer, 0L));
      }
    }
    stopAwaiting(node);
    next.lost(node);
  }

  @Override
  public void restored(int node) {
    fixed.setAway(node, false);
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
    fixed.setAway(node, true);
    next.suspected(node);
  }

  @Override
  public void cleared(int node) {
    fixed.setAway(node, false);
    next.cleared(node);
  }

  /** After the links have closed. */
  @Override
  public void close() {
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    thread.close();
    held.close();
    if (onOtherVolume != null) {
      onOtherVolume.close();
    }
  }
}
