package org.peerlog.store.rocks;

import static org.peerlog.value.Invariants.check;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Entry;
import org.peerlog.store.entry.Change;
import org.peerlog.store.rocks.commit.CommitLog;
import org.peerlog.store.rocks.commit.Lease;
import org.peerlog.store.rocks.database.StoreFolder;

/**
 * Makes one state's entries durable: a few facts in the node's {@link CommitLog}, and all else by a
 * sync of the state's own database, which covers the earlier entries too. One thread at a time.
 *
 * <p>Invariant: the database and the commit log together hold every entry that has been appended.
 */
final class Appender {
  private record Staged(List<Entry> entries, List<Change> changes, CommitLog.Unsynced commit) {}

  private final StoreState state;
  private final @Nullable Lease lease;
  private @Nullable Staged staged;

  /** First applies what the commit log has for the state, and a crash kept from its database. */
  Appender(StoreState state, StoreFolder folder, @Nullable CommitLog log) throws IOException {
    this.state = state;
    if (log != null) {
      List<Entry> lost = Lease.unapplied(log, folder, state.progress().lastVersion());
      state.keepLogAfter(0); // Nobody knows yet which of them the partner has.
      state.append(lost, state.decode(lost), false);
      state.keepLogAfter(Long.MAX_VALUE);
    }
    this.lease = log == null ? null : Lease.renew(log, folder);
  }

  StoreState state() {
    return state;
  }

  /** Whether the commit log has taken them. */
  boolean stage(List<Entry> entries) {
    if (staged == null && lease != null && Lease.covers(entries)) {
      List<Change> changes = state.decode(entries);
      for (Change change : changes) {
        if (change instanceof Change.Rules) {
          return false;
        }
      }
      CommitLog.Unsynced commit = lease.commit(entries);
      staged = commit == null ? null : new Staged(List.copyOf(entries), changes, commit);
    }
    return staged != null;
  }

  void append(List<Entry> entries) throws IOException {
    stage(entries);
    Staged ready = staged;
    if (ready == null) {
      state.append(entries, state.decode(entries), false);
      return;
    }
    check(areSame(ready.entries(), entries), "appending other entries than those staged");
    staged = null;
    ready.commit().sync();
    state.append(entries, ready.changes(), true);
  }

  /** Any thread may call. */
  boolean isRecalled() {
    return lease != null && lease.isRecalled();
  }

  /** Syncs the database, so that the commit log need keep nothing that has been appended. */
  void settle() {
    if (lease != null) {
      state.database().sync();
      lease.release(state.progress().lastVersion());
    }
  }

  @SuppressWarnings("ReferenceEquality") // Entries have no equality but that.
  private static boolean areSame(List<Entry> some, List<Entry> others) {
    return some.size() == others.size() && some.getLast() == others.getLast();
  }
}
