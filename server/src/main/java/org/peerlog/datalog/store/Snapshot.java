package org.peerlog.datalog.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Value;

/**
 * One peer's rules and facts at one version. Versions are logical, so a snapshot is cheap to take
 * (every query takes one at every peer that it reaches), holds no resources, and means the same at
 * both copies. Used by one thread at a time.
 */
public interface Snapshot {
  /** The most rows in one page. */
  int PAGE_ROWS = 1024;

  long version();

  /**
   * The epoch in which this version was written. A peer that is restored from a backup gives old
   * numbers to new writes, but in a new epoch, so the two together name one state of the facts.
   */
  long epoch();

  /** Whether that is this version, or one from which only skips have led here. */
  default boolean isUnwrittenSince(long earlier) {
    return earlier == version();
  }

  /** See {@link SkipEpochs#isCutOff}. */
  default boolean isCutOffFrom(long other) {
    return false;
  }

  /**
   * The last write of facts up to this version, which passes over installs of rules and skipped
   * numbers. If there has been none, it is the first install.
   */
  default long lastWrite() {
    return version();
  }

  /**
   * When {@link #lastWrite} was first served, in milliseconds since 1970. It is 0 if that is not
   * known.
   */
  default long servedMillis() {
    return 0;
  }

  /** The rules at this version. */
  Program program();

  /** The newest rules, whose exports apply whatever the version. */
  Program currentProgram();

  /**
   * The memory that a query must reserve while it holds {@link #program}. The newest rules are in
   * memory anyway, but each query may name a version with other old ones.
   */
  default long oldProgramBytes() {
    return program().equals(currentProgram()) ? 0 : program().bytes();
  }

  /**
   * Says that a request keeps both programs until its account is closed. Rules that are replaced
   * meanwhile are then charged to their peer, and the account is revoked if they must be freed.
   *
   * @param peer the id of the peer whose snapshot this is
   */
  default void holdPrograms(MemoryAccount holder, int peer) {}

  /**
   * The facts whose first {@code key.length} columns, in the index's order, equal {@code key}. A
   * key of the wrong type matches nothing.
   *
   * @param index one of {@link #program}'s
   * @param key the caller may reuse it once this returns
   * @throws UnreadableException rather than ever give a wrong or short page
   */
  Page read(Index index, Value[] key);

  /**
   * Like {@link #read}, for a caller that wants only the values of the index's next column after
   * the key. Of the facts that share such a value, all but one may be left out. This is a <i>skip
   * scan</i>: it finds the two sites that link to a page without reading its 10,000 links.
   *
   * @param key has at least one column, and fewer than the index
   */
  default Page readDistinct(Index index, Value[] key) {
    return read(index, key);
  }

  /**
   * At least the facts with that leading value whose text in the index's {@link Index#foldedColumn}
   * has that folded key. The caller must drop any others.
   */
  default Page readFolded(Index index, Value lead, Value key) {
    return read(index.folding(-1), new Value[] {lead});
  }

  /**
   * A {@link #read} or a {@link #readDistinct}, for judging a write. It is no sign of what queries
   * will read, so it calls for no file that the write may spoil.
   */
  default Page readForWrite(Index index, Value[] key, boolean isDistinct) {
    return isDistinct ? readDistinct(index, key) : read(index, key);
  }

  /**
   * True only if the index's relation has no facts. It may be false although it has none. Most
   * peers leave several of their declared relations empty, and then no rule need look there.
   */
  default boolean isEmpty(Index index) {
    return false;
  }

  /** True only if the index's relation has facts. It may be false although it has some. */
  default boolean hasFacts(Index index) {
    return false;
  }

  /**
   * False only if no leading value of the index has a slash. The first call on a store that an
   * earlier release or a checkpoint has filled may read them all.
   *
   * @param pause is run now and then meanwhile, and may throw
   */
  default boolean mayHaveSlashInLead(Index index, Runnable pause) {
    return true;
  }

  /**
   * Starts to draw what a lookup of this leading value needs towards the processor. The result
   * means nothing, but must be kept, or the compiler would drop the loads.
   *
   * @param valueHash as {@link KeyHashes#ofValue}
   * @param isSecondStep the first fetches the place of the facts, and the second the facts
   */
  default long prefetch(int valueHash, boolean isSecondStep) {
    return 0;
  }

  /**
   * An index's facts as sort keys, for a load to merge with. It goes past every cache.
   *
   * @param from a sort key, before which facts are skipped; null for none
   * @throws UnreadableException rather than ever give a wrong or short page
   */
  default SortedPage readSorted(Index index, byte @Nullable [] from, int mostFacts) {
    throw new UnsupportedOperationException("only a store's own snapshots are sorted");
  }

  /**
   * The values in the first column of a relation, as pages of one column, in which a value may
   * repeat. It goes past every cache.
   *
   * @param index the relation's first
   * @throws UnreadableException rather than ever give a wrong or short page
   */
  default Page scanLeads(Index index) {
    return read(index, Value.NONE).firstColumn();
  }

  /**
   * The values in the first column of the facts that were added to a relation after that version.
   * Null if they are not known, as after a large write.
   *
   * @param index the relation's first
   */
  default @Nullable List<Value> leadsWrittenSince(Index index, long earlier) {
    return null;
  }

  /**
   * A fingerprint of what a {@link #read} depends on: the relation, the index's leading column and
   * its value; or the whole relation, if the key is empty.
   */
  static int keyHash(Index index, Value[] key) {
    int relation = KeyHashes.ofRelation(index.relation());
    return key.length == 0
        ? relation
        : KeyHashes.ofKey(relation, index.columns().getFirst(), KeyHashes.ofValue(key[0]));
  }

  /**
   * True only if the reads with this {@link #keyHash} give the same facts at another version,
   * earlier or later, as at this one. It may be false although they do. It takes no lock, and does
   * not read the disk.
   *
   * @param otherVersion that of a snapshot of the same {@link #generation}
   */
  boolean isUnchanged(int keyHash, long otherVersion);

  /**
   * As {@link #isUnchanged}, for all the reads that are led by one value, in any relation.
   *
   * @param valuePart see {@link KeyHashes#valuePart}
   */
  default boolean isValueUnchanged(int valuePart, long otherVersion) {
    return false;
  }

  /**
   * As {@link #isUnchanged}, for all the reads of whole groups of relations.
   *
   * @param groups a bit for each, by {@link KeyHashes#groupOf}
   */
  default boolean areGroupsUnchanged(long groups, long otherVersion) {
    return groups == 0 || otherVersion == version();
  }

  /** As {@link #prefetch}, for what {@link #isValueUnchanged} needs. */
  default long prefetchChanges(int valueHash) {
    return 0;
  }

  /**
   * Snapshots of one process with the same generation are of the same history, and have the same
   * {@link #program} and {@link #currentProgram}. So it changes with the rules, and whenever a
   * version could come to mean other facts: when a store is reopened, or replaced by a checkpoint.
   */
  long generation();
}
