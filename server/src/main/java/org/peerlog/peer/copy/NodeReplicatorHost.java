package org.peerlog.peer.copy;

import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.Assignment;
import org.peerlog.peer.replication.CodeKey;
import org.peerlog.peer.replication.CodeLedger;
import org.peerlog.peer.replication.CopyRecord;
import org.peerlog.peer.replication.FrameHeaders;
import org.peerlog.peer.replication.Reached;
import org.peerlog.peer.replication.ReadIndex;
import org.peerlog.peer.replication.Replicator;
import org.peerlog.peer.replication.ReplicatorHost;
import org.peerlog.peer.replication.SendWindow;
import org.peerlog.peer.replication.Spool;
import org.peerlog.peer.replication.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one copy's {@link Replicator} to its node's links and records, and to its readers. */
final class NodeReplicatorHost implements ReplicatorHost {
  private static final Logger LOG = LoggerFactory.getLogger(HostedCopy.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  private record Secrets(
      long placement, String nodeKey, PositionMac node, List<CodeKey> fromOwner) {}

  private final HostedCopy copy;
  private final CopyResources node;
  private final Store disk;
  private final Readers readers;
  private final ReachedFile reached;
  private final CodeLedger ledger;
  private @Nullable Secrets secrets;
  private long shownVersion;

  NodeReplicatorHost(
      HostedCopy copy, CopyResources node, Store disk, ReachedFile reached, CodeLedger ledger) {
    this.copy = copy;
    this.node = node;
    this.disk = disk;
    this.reached = reached;
    this.ledger = ledger;
    this.readers = copy.readers();
  }

  @Override
  public void send(int other, byte[] frame) {
    node.meters().bytesSent.increment(frame.length);
    if (FrameHeaders.needsNoSync(frame)) { // Among these are all that let a partner show a version.
      copy.notes().sendTo(other);
    }
    node.links().send(other, frame);
    node.links().flush();
  }

  @Override
  public String key() {
    return node.key().get();
  }

  @Override
  public @Nullable String lastServingKey() {
    return node.lastServingKeys().get(copy.peer().name());
  }

  @Override
  public List<String> formerKeys(long placement) {
    return node.records().formerKeysFile(copy.peer()).read(key(), placement);
  }

  @Override
  public void saveFormerKeys(long placement, List<String> keys) {
    node.records().formerKeysFile(copy.peer()).save(key(), placement, keys);
  }

  @Override
  public Assignment assignment() {
    return copy.assignment();
  }

  @Override
  public @Nullable CopyRecord record() {
    return node.records().get(copy.peer());
  }

  @Override
  public void save(CopyRecord record) {
    node.records().save(copy.peer(), record);
  }

  @Override
  public void noteReached(Reached next) {
    reached.write(next);
    copy.notes().setOrder(next.forgotten());
  }

  @Override
  public void syncReached() {
    reached.sync();
  }

  @Override
  public Reached reached() {
    Reached noted = reached.read();
    copy.notes().setOrder(noted.forgotten());
    return noted;
  }

  @Override
  public CodeLedger ledger() {
    return ledger;
  }

  @Override
  public long unusedVersion(long above) {
    return VersionClock.unusedVersion(above, System.currentTimeMillis(), RANDOM);
  }

  @Override
  public Collection<Reached> returnedNotes() {
    return node.returnedNotes().of(copy.peer().name()).values();
  }

  @Override
  public boolean awaitsWitnesses() {
    return node.returnedNotes().areAwaited;
  }

  @Override
  public void probe(int other) {
    node.links().probe(other);
  }

  @Override
  public boolean isCongested(int other) {
    return node.links().isCongested(other);
  }

  @Override
  public SendWindow openWindow(int other) {
    return node.budgetFor().apply(other).open(copy::wake);
  }

  @Override
  public Spool openSpool() {
    return new FileSpool(disk.scratchFolder());
  }

  @Override
  public int wireVersion(int other) {
    return node.links().wireVersion(other);
  }

  @Override
  public void publish(Status next, ReadIndex.@Nullable View view) {
    shownVersion = next.version();
    copy.publish(next, view);
  }

  @Override
  public List<OpenQuery> readers() {
    return readers.list(shownVersion);
  }

  @Override
  public void keepVersionFor(List<OpenQuery> queries, long version, boolean mayWaitForEntry) {
    saveReaders(readers.keep(queries, version), mayWaitForEntry);
  }

  @Override
  public void adoptKeptVersions(Map<OpenQuery, Long> versions) {
    saveReaders(readers.adopt(versions), /* mayWaitForEntry= */ false);
  }

  private void saveReaders(Readers.Changes changes, boolean mayWaitForEntry) {
    if (!changes.added().isEmpty() || !changes.dropped().isEmpty()) {
      disk.saveKeptVersions(changes.added(), changes.dropped(), mayWaitForEntry);
    }
    saveReaderLosses();
  }

  @Override
  public List<ReaderLoss> takeReaderLosses(boolean isMeeting) {
    return readers.losses().takeNews(isMeeting);
  }

  @Override
  public void heardReaderLosses(
      List<ReaderLoss> losses, boolean hasMissedNoWrite, long ownVersion, long partnersVersion) {
    readers.losses().hear(losses, hasMissedNoWrite, ownVersion, partnersVersion);
    saveReaderLosses();
  }

  @Override
  public Map<Long, Long> versionAges() {
    return copy.versionAges().latest();
  }

  @Override
  public void heardVersionAges(Map<Long, Long> ages) {
    copy.versionAges().hear(ages);
  }

  private void saveReaderLosses() {
    List<ReaderLoss> losses = readers.losses().takeUnsaved();
    if (!losses.isEmpty()) {
      disk.saveReaderLosses(losses);
    }
  }

  @Override
  public void recallKeptVersions() {
    readers.replaceVersions(disk.keptVersions());
    readers.losses().recall(disk.readerLosses());
  }

  @Override
  public Map<OpenQuery, Long> keptVersions() {
    return readers.versions();
  }

  @Override
  public Transfer checkpoint(byte[] bookmark) {
    node.meters().checkpoints.increment();
    Transfer transfer = disk.transfer(bookmark);
    LOG.info(
        "{}: sending a checkpoint of version {}",
        HostedCopy.nameOf(copy.peer()),
        transfer.version());
    return transfer;
  }

  @Override
  public long mac(long version, long epoch) {
    return secrets().node.of(version, epoch);
  }

  @Override
  public List<CodeKey> ownersKeys() {
    return secrets().fromOwner;
  }

  /** A running node's new key counts from the placement that names it. */
  private Secrets secrets() {
    Moves moves = copy.assignment().moves();
    if (secrets == null
        || secrets.placement != moves.present().stamp()
        || (secrets.fromOwner.isEmpty()
            && moves.codeKeys() != null
            && !secrets.nodeKey.equals(key()))) {
      String nodeKey = key();
      Text peer = copy.peer().name();
      List<SecretKey> opened =
          moves.codeKeys() instanceof CodeKeys keys ? node.unwrap().apply(keys) : List.of();
      secrets =
          new Secrets(
              moves.present().stamp(),
              nodeKey,
              new PositionMac(node.secret().get(), peer),
              opened.stream().<CodeKey>map(secret -> new PositionMac(secret, peer)::of).toList());
    }
    return secrets;
  }

  @Override
  public long random() {
    return RANDOM.nextLong();
  }
}
