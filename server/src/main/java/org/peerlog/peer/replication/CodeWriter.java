package org.peerlog.peer.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Store;
import org.peerlog.peer.replication.CodeLedger.Code;

/**
 * Logs a primary's writes with their {@link EntryCodes}, and keeps those in its {@link CodeLedger}.
 *
 * <p>A primary with a new key must read every fact before it can make a code with that. So it
 * begins a {@link KeyChange} when its epoch opens, and meanwhile goes on with the key of the last
 * code. A write waits for the reading only if that code can't be opened.
 *
 * <p>Invariant: if a primary's store ends in a code with a sum, that is the sum of what it holds.
 */
final class CodeWriter {
  private final Store store;
  private final EntryCodes codes;
  private final CodeLedger ledger;

  /** Those of the last versions, which are not yet on two disks. */
  private final Deque<Code> unsecured = new ArrayDeque<>();

  private long securedVersion;
  private @Nullable KeyChange change;

  /** What this process last worked out from the facts themselves, in this epoch. */
  private @Nullable Code fromFacts;

  /** The key with which this process wrote before its placement changed, as for a new owner. */
  private @Nullable CodeKey lastKey;

  /** The place of the last large write, its key, and what its parts add to the sum. */
  private Position large = Position.START;

  private CodeKey keyOfLarge;
  private long changeByParts;

  CodeWriter(Store store, EntryCodes codes, CodeLedger ledger) {
    this.store = store;
    this.codes = codes;
    this.ledger = ledger;
    keyOfLarge = (_, _) -> 0;
  }

  void succeed(CodeWriter last) {
    lastKey = last.lastKey;
  }

  void beginEpoch() {
    endEpoch();
    ledger.removeLastWhile(code -> !code.place().isIn(store));
    if (store.lastVersion() > 0) {
      CodeKey own = codes.writingKey();
      OptionalInt sum = knownSum(own);
      if (sum.isPresent()) {
        lastKey = own;
        note(codeOfEnd(own, sum.getAsInt()));
      } else {
        change = new KeyChange(own, store);
      }
    }
  }

  void endEpoch() {
    unsecured.clear();
    securedVersion = 0;
    fromFacts = null;
    large = Position.START;
    endChange();
  }

  private void endChange() {
    try (KeyChange _ = change) {
      change = null;
    }
  }

  boolean isChangingKey() {
    return change != null;
  }

  /** One step, and none between the parts of a write. */
  void advanceKeyChange() {
    if (change != null && !change.advance()) {
      finish(change);
    }
  }

  private void finish(KeyChange ended) {
    fromFacts = codeOfEnd(ended.key, ended.finish());
    lastKey = ended.key;
    endChange();
    note(fromFacts);
  }

  /** Returns the entries with their codes. */
  List<Entry> append(List<Entry> entries) {
    List<Entry> coded = new ArrayList<>(entries.size());
    CodeKey key = placeOf(entries.getFirst()).equals(large) ? keyOfLarge : keyForNextWrite();
    int sum = knownSum(key).orElseGet(() -> EntryCodes.readSum(key, store));
    while (coded.size() < entries.size()) {
      int first = coded.size();
      List<Entry> left = entries.subList(first, entries.size());
      if (change != null) {
        change.follow(left);
      }
      for (long byEntry : store.changesOfSum(left, EntryCodes.hasher(key))) {
        Entry entry = entries.get(coded.size());
        sum += (int) (byEntry + (placeOf(entry).equals(large) ? changeByParts : 0));
        coded.add(entry.withMac(EntryCodes.code(key, placeOf(entry), sum)));
      }
      store.append(List.copyOf(coded.subList(first, coded.size())));
    }
    lastKey = key;
    coded.forEach(entry -> note(new Code(placeOf(entry), entry.mac())));
    ledger.removeBefore(store.oldestVersion());
    return coded;
  }

  void appendPart(Part part) {
    if (part.index() == 0) {
      large = new Position(part.version(), part.epoch());
      keyOfLarge = keyForNextWrite();
      changeByParts = 0;
    }
    store.appendPart(part);
    changeByParts += store.changeOfSum(part, EntryCodes.hasher(keyOfLarge));
    if (change != null) {
      change.follow(part);
    }
  }

  /** For a place that is to have the rules and facts that the store has now. */
  long codeOfPresentAt(Position place) {
    CodeKey own = codes.writingKey();
    return EntryCodes.code(
        own, place, knownSum(own).orElseGet(() -> EntryCodes.readSum(own, store)));
  }

  /** Everything up to this version is on two disks. */
  void secured(long version) {
    securedVersion = version;
    while (unsecured.peek() instanceof Code code && code.place().version() <= version) {
      if (ledger.last() instanceof Code last
          && last.place().equals(code.place())
          && !last.equals(code)) {
        ledger.removeLastWhile(last::equals);
      }
      if (!code.equals(ledger.last())) {
        ledger.add(code);
      }
      unsecured.remove();
    }
  }

  private void note(Code code) {
    unsecured.add(code);
    secured(securedVersion);
  }

  private CodeKey keyForNextWrite() {
    if (change != null) {
      CodeKey known = codes.keyOf(Position.endOf(store), store.lastMac());
      if ((known == null ? lastKey : known) instanceof CodeKey last && knownSum(last).isPresent()) {
        return last;
      }
      finish(change);
    }
    return codes.writingKey();
  }

  /** Of the store's last version, unless that would take reading it. */
  private OptionalInt knownSum(CodeKey key) {
    Position end = Position.endOf(store);
    if (fromFacts != null
        && fromFacts.place().equals(end)
        && EntryCodes.hasMade(key, end, fromFacts.mac())) {
      return OptionalInt.of(EntryCodes.sumIn(key, end, fromFacts.mac()));
    }
    OptionalInt inStore = codes.sureSum(key, store.lastMac());
    return inStore.isEmpty() && ledger.last() instanceof Code noted
        ? codes.sureSum(key, noted.mac())
        : inStore;
  }

  private Code codeOfEnd(CodeKey key, int sum) {
    Position end = Position.endOf(store);
    return new Code(end, EntryCodes.code(key, end, sum));
  }

  private static Position placeOf(Entry entry) {
    return new Position(entry.version(), entry.epoch());
  }
}
