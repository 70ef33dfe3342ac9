package org.peerlog.datalog.engine.evaluation;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.RecordToken;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * Finds and notes the tokens of one walk's whole records at one peer.
 *
 * <p>Invariant: it gives a token only if the record would be made the same now, by the test that a
 * {@link RecordFinder} makes or a stricter one. A row of another subgoal has another token, and a
 * row of another peer, rule or shape is under another mask, so the origin would accept neither.
 */
public final class TokenFinder {
  private final RecordFinder records;
  private final Snapshot snapshot;
  private final RecordTokens.@Nullable Era era;
  private final int today;
  private final long mask;
  private final TokenTable.Entry entry = new TokenTable.Entry();
  private final RecordSummary summary = new RecordSummary();
  private final ByteWriter written = new ByteWriter(0);

  public TokenFinder(RecordFinder records, RecordTokens tokens) {
    this.records = records;
    snapshot = records.peer.snapshot;
    era = tokens.eraOf(records.peer.query.directory);
    today = records.peer.query.today.epochDay();
    mask = records.keyHash();
  }

  /** Locates a subgoal's row in the table, which all peers share. */
  public long hash(Row binding) {
    return binding.hash(HashCommon.mix(mask));
  }

  /** Draws these subgoals' rows towards the processor, which changes no result. */
  public void prefetchRows(long[] hashes, int count) {
    long loaded = 0;
    for (int i = 0; era != null && i < count; i++) {
      loaded += era.table().prefetch(hashes[i]);
    }
    records.peer.query.workspace.prefetched = loaded;
  }

  /** The same for what will show that their rows still hold. */
  public void prefetchChanges(Row[] bindings, int count) {
    long loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += snapshot.prefetchChanges(KeyHashes.ofFirstValue(bindings[i]));
    }
    records.peer.query.workspace.prefetched = loaded;
  }

  /** That of the token last given. */
  public RecordSummary summary() {
    return summary;
  }

  /** Null unless the table has a token with that tag, which still holds. */
  public @Nullable RecordToken remembered(Row binding, long hash, int tag, boolean isLong) {
    if (era == null || !era.table().get(hash, isLong, entry)) {
      return null;
    }
    var token = new RecordToken(entry.tokenHigh ^ mask, entry.tokenLow ^ mask);
    if (token.tag() != tag || today < entry.firstDay || today > entry.lastDay) {
      return null;
    }
    ByteReader outline = summary.read(era.summaries().get(entry.summary));
    if (!Basis.outlineHoldsAt(records.peer, entry.version, binding, outline)) {
      return null;
    }
    if (snapshot.version() > entry.version && snapshot.version() <= TokenTable.LAST_VERSION) {
      entry.version = snapshot.version(); // The feed may then forget the writes before it.
      era.table().put(hash, isLong, entry);
    }
    return token;
  }

  /** As {@link #note}, unless the table seems to have it already. */
  public void noteIfNew(Row binding, SubgoalRecord record, boolean wasRemembered, boolean isLong) {
    long hash = hash(binding);
    if (era != null && !(wasRemembered && era.table().get(hash, isLong, entry))) {
      var _ = note(binding, hash, record, isLong);
    }
  }

  /**
   * @param record the last that the finder has given, for both {@link WalkEntry#CALL} and {@link
   *     WalkEntry#OFFER}. It has both, and all its callees are in the directory.
   */
  public RecordToken note(Row binding, long hash, SubgoalRecord record, boolean isLong) {
    RecordToken token = RecordToken.of(binding, record.whole());
    written.clear();
    RecordSummary.write(record, written);
    if (era != null && records.lastGrounds() instanceof ByteReader grounds) {
      Days days = Days.readFrom(grounds);
      entry.summary = era.summaries().numberOf(Basis.outline(grounds, written).asRow());
      entry.version = snapshot.version();
      entry.firstDay = Math.max(0, days.first());
      entry.lastDay = Math.min(TokenTable.LAST_DAY, days.last());
      entry.tokenHigh = token.high() ^ mask;
      entry.tokenLow = token.low() ^ mask;
      if (entry.summary >= 0
          && entry.firstDay <= entry.lastDay
          && entry.version <= TokenTable.LAST_VERSION) {
        era.table().put(hash, isLong, entry);
      }
    }
    var _ = summary.read(written.asRow());
    return token;
  }
}
