package org.peerlog.store.rocks.cached;

import java.io.IOException;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Page;
import org.peerlog.store.cache.table.HashedTable;
import org.peerlog.store.cache.table.Prefetcher;
import org.peerlog.store.cache.table.TableBuilder;
import org.peerlog.store.rocks.facts.Events;
import org.peerlog.store.rocks.facts.Holdings;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Int;
import org.peerlog.value.Value;

/**
 * Some whole indexes at one version, hashed by leading value, so that everything about one key is
 * one read away, and so is the news that there is nothing.
 *
 * <p>Invariant: a key that a later version writes is among the {@link WrittenKeys} before that
 * version is shown. So for any other key the pack is exact, at every version from its own on.
 */
public final class HashIndex {
  /**
   * What a pack is to hold. It takes note of writes from before the pack is built.
   *
   * @param indexes their ids
   * @param storedBytes about how large they are in the database
   */
  record Plan(Set<Integer> indexes, long storedBytes, long version, WrittenKeys written) {
    void written(StoredIndex index, Value lead) {
      written.add(HashedTable.hash(bytes(lead)), index.id());
    }
  }

  private final Plan plan;
  private final long version;
  private final WrittenKeys written;
  private final HashedTable table;
  private final BiConsumer<HashIndex, IOException> onFailure;

  HashIndex(Plan plan, HashedTable table, BiConsumer<HashIndex, IOException> onFailure) {
    this.plan = plan;
    this.version = plan.version();
    this.written = plan.written();
    this.table = table;
    this.onFailure = onFailure;
  }

  static void add(TableBuilder table, StoredIndex index, Value lead, ByteWriter holding)
      throws IOException {
    table.add(bytes(lead), column(index, lead), holding);
  }

  /** The facts that match a key; null if this pack can't say. */
  public @Nullable Page read(StoredIndex index, Value[] key, long wantedVersion) {
    byte[] lead = bytes(key[0]);
    long hash = HashedTable.hash(lead);
    if (wantedVersion < version || written.mayContain(hash, index.id())) {
      return null;
    }
    try {
      ByteReader holding = table.find(hash, lead, column(index, key[0]));
      return holding == null ? Page.EMPTY : Holdings.read(holding, index, key);
    } catch (IOException e) {
      onFailure.accept(this, e);
      return null;
    }
  }

  public void expect(Value lead, Prefetcher prefetcher) {
    long hash = HashedTable.hash(bytes(lead));
    prefetcher.add(table, hash, written.words(), written.word(hash));
  }

  Plan plan() {
    return plan;
  }

  HashedTable table() {
    return table;
  }

  private static byte[] bytes(Value lead) {
    return lead instanceof Int number
        ? new ByteWriter(Long.BYTES).putLong(number.value()).array()
        : Events.asText(lead);
  }

  /** An integer must not find the text that has the same bytes. */
  private static int column(StoredIndex index, Value lead) {
    return 2 * index.id() + (lead instanceof Int ? 1 : 0);
  }
}
