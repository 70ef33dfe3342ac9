package org.peerlog.datalog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.evaluation.TokenFinder;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.wire.Confirmations;
import org.peerlog.datalog.engine.wire.HeldRecords;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordToken;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Examines the {@link HeldRecords} of one visit. The query may turn out not to need them, so they
 * are read as a path's checks are: nothing fails, and nothing else is started.
 *
 * <p>Invariant: it confirms a record only if a call in this attempt would give a whole record with
 * that token. So it tells the origin nothing that a call would not.
 */
final class Confirmer {
  private static final int BOTH = WalkEntry.CALL | WalkEntry.OFFER;

  /** Besides the fuel of working a record out. It also bounds the bytes of a name that are read. */
  private static final int FUEL = 2;

  private static final int NAME_BYTES_PER_FUEL = 64;

  private static final int OWN_BYTES = 6 << 10;

  private final SiteOpening attempt;
  private final WalkPeers walk;
  private final LocalPeers peers;
  private final Agenda agenda;
  private final RecordTokens tokens;
  private final boolean isLong;
  private final HeldRecords.Cursor held;
  private final Confirmations.Builder findings = new Confirmations.Builder();
  private final long[] hashes = new long[HeldRecords.Cursor.GROUP];

  /** By id, each peer that has been read, and whether it has confirmed a record. */
  private final Int2ObjectMap<Reading> readings = new Int2ObjectLinkedOpenHashMap<>(2);

  /** The place in the cursor's group of the next to be examined. */
  private int next;

  private int same;
  private int misses;
  private long fuel;

  private static final class Reading {
    final WalkPeer at;
    boolean hasConfirmed;

    Reading(WalkPeer at) {
      this.at = at;
    }
  }

  Confirmer(Visit visit, SiteOpening attempt, WalkPeers walk, LocalPeers peers, Agenda agenda) {
    this.attempt = attempt;
    this.walk = walk;
    this.peers = peers;
    this.agenda = agenda;
    tokens = attempt.context.tokens();
    isLong = visit.isLong();
    held = new HeldRecords.Cursor(visit.held(), walk.shape.bindingWidth());
  }

  long bytes() {
    return OWN_BYTES + held.bytes();
  }

  boolean hasWork() {
    return next < held.size() || held.hasMore();
  }

  int examined() {
    return findings.examined();
  }

  /** What it has spent. */
  long fuel() {
    return fuel;
  }

  /**
   * Examines at least one more.
   *
   * @throws MalformedException if the visit is
   */
  void advance() {
    long before = agenda.spent();
    if (next == held.size()) {
      agenda.spend(FUEL * held.nextGroup() + held.groupBytes() / NAME_BYTES_PER_FUEL);
      next = 0;
    }
    int first = next;
    peers.runCheck(held.peer(), this::examineGroup, agenda);
    if (next == first) { // The peer can't be read, or lets nothing be kept.
      for (; next < held.size(); next++) {
        findings.addOther();
      }
    }
    fuel += agenda.spent() - before;
  }

  /** Ask once. */
  Confirmations finish(int credit) {
    List<Message.PeerWork> work = new ArrayList<>(readings.size());
    for (Reading each : readings.values()) {
      if (each.hasConfirmed) {
        work.add(each.at.takeCheckedWork());
      }
    }
    tokens.confirmed.add(same);
    tokens.changed.add(examined() - same);
    tokens.misses.add(misses);
    attempt.evaluation.workspace().publishHits();
    return findings.build(credit, work);
  }

  private int examineGroup(PeerContext peer) {
    Reading reading = readings.computeIfAbsent(peer.id(), _ -> open(peer));
    WalkPeer at = reading.at;
    if (!at.mayBeKept()) {
      return 0;
    }
    TokenFinder finder = at.tokens();
    if (next == 0) {
      for (int i = 0; i < held.size(); i++) {
        hashes[i] = finder.hash(held.bindings()[i]);
      }
      finder.prefetchRows(hashes, held.size());
      finder.prefetchChanges(held.bindings(), held.size());
    }
    do {
      Row binding = held.bindings()[next];
      if (find(at, binding, hashes[next], held.tag(next)) instanceof RecordToken token) {
        if (!isLong) {
          var _ = attempt.reached.add(at.id, binding);
        }
        at.countConfirmed(finder.summary());
        findings.addSame(token);
        reading.hasConfirmed = true;
        same++;
      } else {
        at.countUnconfirmed();
        findings.addOther();
      }
    } while (++next < held.size() && agenda.hasFuel());
    return 0;
  }

  private Reading open(PeerContext peer) {
    WalkPeer at = walk.openChecked(peer);
    var _ = peer.takeWork(); // That of a path's checks is not the query's.
    return new Reading(at);
  }

  /** Null unless a call would give a whole record whose token has that tag. */
  private @Nullable RecordToken find(WalkPeer at, Row binding, long hash, int tag) {
    if (!walk.hasDirectPeers()
        && at.tokens().remembered(binding, hash, tag, isLong) instanceof RecordToken known
        && (!at.tokens().summary().hasUncalled() || walk.givesAnyUncalled(at))) {
      return known;
    }
    misses++;
    SubgoalRecord record = at.records.find(BOTH, binding, Row.EMPTY);
    agenda.spend(record.fuel());
    if (record.answers() == null || !walk.mayGiveCalls(at, record)) {
      return null;
    }
    RecordToken token = at.tokens().note(binding, hash, record, isLong);
    return token.tag() == tag ? token : null;
  }
}
