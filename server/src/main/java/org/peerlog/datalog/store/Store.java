package org.peerlog.datalog.store;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.peerlog.datalog.language.error.InvalidException;

/**
 * One copy's disk: a log of entries, and the versioned facts and rules that they add up to. It
 * knows nothing of the other copy, and so nothing of which versions may be shown to a query.
 *
 * <p>Any thread may call any method. Those that change the disk block, take turns, and throw {@link
 * StoreFailedException} once the store has stopped. {@link #prepare} may run during an {@link
 * #append}. {@link #snapshot} and the methods that return a number never block, but for {@link
 * #epochAt} of a version that is over a thousand epochs old.
 *
 * <p>Preparing, appending and receiving throw {@link NoRoomException} before they fill the disk.
 */
public interface Store extends Contents, AutoCloseable {
  /**
   * Checks a write against the state after every entry appended or prepared so far, and turns it
   * into the next entry. Prepared entries must be appended in order, or be abandoned.
   *
   * @throws InvalidException if the write is refused
   * @throws ConflictException if another write has followed its {@code if_version}
   * @throws StaleException if it is a difference from facts that may have changed since
   */
  Entry prepare(Write write, long epoch);

  /** Forgets the prepared entries, once any {@link #append} under way has ended. */
  void abandonPrepared();

  /**
   * Logs and applies entries, and returns when they are synced. Facts share one sync, and survive a
   * crash all or none. A change of rules is synced on its own, in its turn, after building any
   * index that it adds.
   *
   * @param entries with consecutive versions from {@code lastVersion() + 1}, prepared here or at
   *     the other copy
   * @throws org.peerlog.datalog.value.MalformedException if one was not made by a store; nothing
   *     changes
   */
  void append(List<Entry> entries);

  /**
   * Applies one part of the next version, unsynced and unseen. Appending their entry syncs them
   * all, and empties the log, which never holds parts. Appending any other entry {@linkplain
   * #dropParts drops} them first, as does a {@link #transfer} or another first part.
   *
   * @throws org.peerlog.datalog.value.MalformedException if no store would have sent this next
   */
  void appendPart(Part part);

  /**
   * The payload of a part that may go before the next entry. It changes nothing, and fails where
   * the entry would find no room. Rules that build no index have none.
   */
  List<byte[]> trialOf(Entry entry);

  /**
   * Whether the next entries, up to the first change of rules, have the form that {@link #prepare}
   * gives a write with no parts. For any others, {@link #changesOfSum} may be wrong.
   */
  boolean couldHavePrepared(List<Entry> entries);

  /**
   * What the next entries would each add to the {@link #sum}, apart from their parts. It looks each
   * of their facts up. A change of rules goes alone, so the result may cover only the first few.
   */
  long[] changesOfSum(List<Entry> entries, FactHasher hasher);

  /** The same for a part of a {@link Write.Difference}, in which every row is a change. */
  long changeOfSum(Part part, FactHasher hasher);

  /**
   * Goes on to a later version with the same rules and facts, durably and in one step. That empties
   * the log. There must be a version between the two, and none of those can be read.
   *
   * @param lastReadable nor can any after this one, though their writes stay
   */
  void skipTo(long version, long epoch, long mac, long epochBetween, long lastReadable);

  /** Undoes the parts that have no entry, also those from before a crash. It may take seconds. */
  void dropParts();

  /** A large write may be on its way, so work that it would spoil can wait. From any thread. */
  default void expectLoad() {}

  /** A folder for temporary files, on the store's disk. It is emptied when the store opens. */
  Path scratchFolder();

  /**
   * The first version that the log still has, or {@code lastVersion() + 1} if it is empty. Appends
   * trim the log as it outgrows its budget.
   */
  long firstLoggedVersion();

  /**
   * Consecutive entries that start at a version: at least one, and no more once their payloads pass
   * {@code maxBytes} or they fill the longest list that a frame may have. Empty if the log does not
   * have that version.
   */
  List<Entry> readLog(long fromVersion, int maxBytes);

  /**
   * Says which version both copies serve. Until the state is reopened or replaced, appends trim no
   * entry after it, even beyond the budget, unless one has parts. Only the versions before it count
   * as replaced, so no version expires until this has been called.
   */
  void keepLogAfter(long version);

  /** Both copies serve this version as of now, which {@link #versionServedBy} will remember. */
  void noteServed(long version);

  /** Whether a power cut could take the time of the last {@link #noteServed}. */
  boolean hasUnsyncedTime();

  /** Makes that time durable, unless it is so new that the next entry may yet save it for free. */
  void syncTimeIfIdle();

  /**
   * The newest version that is known to have been served by that time, or 0. Any thread may call.
   *
   * @param millis since 1970
   */
  long versionServedBy(long millis);

  /** By version, the time by which each was served, for those in this range that have one. */
  Map<Long, Long> servedTimes(long fromVersion, long throughVersion);

  /** Takes another copy's {@link #servedTimes}, for entries that have just come from it. */
  void addServedTimes(Map<Long, Long> times);

  /** What {@link #saveKeptVersions} has saved since the state was last replaced. */
  Map<OpenQuery, Long> keptVersions();

  /**
   * Saves the versions that some queries must read, and then forgets those of others. The change
   * outlives a power cut after the next {@link #append}.
   *
   * @param mayWaitForEntry otherwise it outlives the process at once
   */
  void saveKeptVersions(
      Map<OpenQuery, Long> added, Collection<OpenQuery> dropped, boolean mayWaitForEntry);

  /** What {@link #saveReaderLosses} last saved in this state. */
  List<ReaderLoss> readerLosses();

  /** Replaces the list, as durably as {@link #saveKeptVersions}. */
  void saveReaderLosses(List<ReaderLoss> losses);

  /** What {@link #saveMetadata} last saved; empty at first, and if that was damaged. */
  byte[] metadata();

  /**
   * Saves a few bytes, atomically and durably. They are this copy's own: no checkpoint has them.
   */
  void saveMetadata(byte[] metadata);

  /**
   * The same, for a store that may not have been rebuilt yet: it keeps its {@link #lostVersion}.
   */
  void saveInterimMetadata(byte[] metadata);

  /**
   * Adds a few bytes to the metadata, in place of the last note. They are not synced, so they
   * outlive the process but perhaps not a power cut. Every note must have the same length.
   */
  void saveNote(byte[] note);

  /** Makes the last note durable, for less than saving the metadata costs. */
  void syncNote();

  /** The note that was there at opening; empty if it was damaged, or the metadata is gone. */
  byte[] noteAtOpening();

  /**
   * If the store's data was {@link Stores#setAside set aside}, and no metadata has been saved
   * since: a version that the data is known to have reached, and at least 1. Otherwise 0.
   */
  long lostVersion();

  /** The state at {@link #lastVersion}, for a backup. Writes may go on while it is read. */
  Checkpoint checkpoint();

  /** Starts to restore a backup. An earlier installation must have been closed. */
  Installation install();

  /** The state at {@link #lastVersion}, for the other copy. Writes may go on while it is read. */
  default Transfer transfer() {
    return transfer(new byte[0]);
  }

  /**
   * The same, or if possible only the rest of an earlier transfer, from this copy or another.
   *
   * @param bookmark the receiver's {@link #bookmark}, which may be forged
   * @throws org.peerlog.datalog.value.MalformedException if it is none
   */
  Transfer transfer(byte[] bookmark);

  /**
   * How far an interrupted {@link Reception} got, also before a restart; or empty. None may be
   * open.
   */
  byte[] bookmark();

  /** Starts to receive the other copy's state. */
  Reception receive();

  /**
   * {@code Ready}; {@code VersionGone} below {@link #oldestVersion}; or {@code Unavailable} if the
   * store has stopped or has not got that far.
   *
   * @param newestVersion the newest version that may be shown, at least {@code version}; its rules
   *     are the {@link Snapshot#currentProgram}
   */
  Reading snapshot(long version, long newestVersion);

  /** The oldest version that has not been compacted away. */
  long oldestVersion();

  /** What {@link #forget} last saved. It outlasts a {@link Reception} that has its version. */
  Forgotten forgotten();

  /**
   * Durably gives up the versions before one, at most {@link #lastVersion}. They can't be read once
   * this returns, and are swept from the disk later.
   */
  void forget(Forgotten order);

  /** Reads every table of facts, and stops the store as damaged if one fails its checksums. */
  void verifyFacts();

  /** About how many facts each stored relation has now. It reads the disk. */
  Map<String, Long> relationSizes();

  /**
   * Names whom to tell, once and on any thread, when the store stops: a query's read can find a bad
   * checksum too. The listener must not block.
   */
  void onFailure(Consumer<StoreFailedException> listener);

  @Override
  void close();
}
