package org.peerlog.peer.replication;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.datalog.store.Transfer;

/** All that a {@link Replicator} asks of the world, besides its store. */
public interface ReplicatorHost {
  /** Under the guarantees of a link: once and in order, or reported as lost. */
  void send(int node, byte[] frame);

  Assignment assignment();

  /** The fingerprint of the key that this node has now, whatever the directory says. */
  String key();

  /** The key with which this very process served the peer under an earlier directory, if any. */
  @Nullable String lastServingKey();

  /** What {@link #saveFormerKeys} last saved, if that was with this key and this placement. */
  List<String> formerKeys(long placement);

  /** The keys that this copy has given up while it was serving. It does not fail. */
  void saveFormerKeys(long placement, List<String> keys);

  /** What {@link #save} last saved, if anything. */
  @Nullable CopyRecord record();

  /**
   * Durable when it returns.
   *
   * @throws org.peerlog.datalog.store.StoreFailedException if it can't be saved
   */
  void save(CopyRecord record);

  /** Notes, outside the data folder, a place that is on two disks. */
  void noteReached(Reached reached);

  /** Makes that note outlive a power cut. */
  void syncReached();

  /** What {@link #noteReached} last noted, or {@link Reached#NOTHING}. */
  Reached reached();

  CodeLedger ledger();

  /** A number above this one, and above all that any history of the peer has had so far. */
  long unusedVersion(long above);

  /**
   * This node's own notes, as witnesses have handed them back. The copy removes those that it has
   * no more use for.
   */
  Collection<Reached> returnedNotes();

  /** Whether the node has just started, and a witness that it can reach has yet to be heard. */
  boolean awaitsWitnesses();

  /** Asks for a sign of life from that node. */
  void probe(int node);

  /** Whether much is already queued for that node, by any copy. */
  boolean isCongested(int node);

  /** For a catch-up that is about to begin. */
  SendWindow openWindow(int node);

  /** For the large writes that are made during a catch-up. */
  Spool openSpool();

  /** The newest in which a frame may be sent to that node. */
  int wireVersion(int node);

  /**
   * Queries, and the copy's {@link ReadIndex}, must see these before this call returns.
   *
   * @param view null unless the copy serves
   */
  void publish(Status status, ReadIndex.@Nullable View view);

  /** The queries that have read this copy's latest version, and are not over. */
  List<OpenQuery> readers();

  /**
   * If these queries come here, they must get this version, unless one is kept for them already.
   * That is {@linkplain org.peerlog.datalog.store.Store#saveKeptVersions saved}.
   */
  void keepVersionFor(List<OpenQuery> queries, long version, boolean mayWaitForEntry);

  /** The same, for the partner's {@link #keptVersions}. */
  void adoptKeptVersions(Map<OpenQuery, Long> versions);

  /** What {@link #keepVersionFor} has kept, by query, with the one to give up first in front. */
  Map<OpenQuery, Long> keptVersions();

  /**
   * The times at which readers were forgotten, for the partner.
   *
   * @param isMeeting whether to give all, and not only those that it has yet to be told of
   */
  List<ReaderLoss> takeReaderLosses(boolean isMeeting);

  /**
   * The partner's {@link #takeReaderLosses}, which are saved.
   *
   * @param ownVersion what the readers had read that this copy lost when it started
   * @param partnersVersion the same for the partner
   */
  void heardReaderLosses(
      List<ReaderLoss> losses, boolean hasMissedNoWrite, long ownVersion, long partnersVersion);

  /** By version, for how many milliseconds the peer is known to have served its latest ones. */
  Map<Long, Long> versionAges();

  /** The partner's {@link #versionAges}. */
  void heardVersionAges(Map<Long, Long> ages);

  /** The store has just been opened or replaced. Only the versions that it has saved count. */
  void recallKeptVersions();

  /** Takes a checkpoint of the store, for a partner with this bookmark. */
  Transfer checkpoint(byte[] bookmark);

  /**
   * A message authentication code for a place in this peer's log, which only this node can make.
   */
  long mac(long version, long epoch);

  /**
   * What this node can open of the placement's {@link org.peerlog.datalog.directory.CodeKeys}: its
   * own key, and then any former primaries'.
   */
  List<CodeKey> ownersKeys();

  long random();
}
