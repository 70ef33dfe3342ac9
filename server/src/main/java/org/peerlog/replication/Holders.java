package org.peerlog.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.replication.ReplicationMessage.Introduction;
import org.peerlog.store.Store;
import org.peerlog.value.MalformedException;

/**
 * A copy's {@link CopyRecord}: its standing, and the other machines that may be serving its peer.
 *
 * <p>Invariant: a machine is saved here before it can begin to serve, and stays until it has said
 * that it has stopped, or the owner has signed that it is off. Copies pass the list on when they
 * meet and when they leave. A write needs the partner to be the only one on it, so no write is
 * acknowledged that a serving copy lacks.
 */
final class Holders {
  /** The longest list that a frame may carry. */
  static final int MOST = 64;

  private final ReplicatorHost host;
  private CopyRecord record;
  private boolean isSaved;

  /** Of the directory that the partner had when the two last met; as high as can be until then. */
  private long partnersSerial = Long.MAX_VALUE;

  /** The former holders in a directory that the partner had too, when the two last met. */
  private @Nullable Set<String> formerKeysAtMeeting;

  /** Those that have confirmed in this round. They name each other, and must not come back. */
  private final List<Machine> stopped = new ArrayList<>();

  Holders(ReplicatorHost host, Store store) {
    this.host = host;
    CopyRecord saved = host.record();
    isSaved = saved != null;
    record = saved != null ? saved : inferred(host, store);
  }

  /** A store that has served, with no record, is from an earlier release or another machine. */
  private static CopyRecord inferred(ReplicatorHost host, Store store) {
    Assignment now = host.assignment();
    String key = host.key();
    if (store.metadata().length == 0) {
      return new CopyRecord(key, Standing.FOUNDING, List.of(), Set.of());
    }
    boolean isWritten = store.lastVersion() > 0 || store.lostVersion() > 0;
    var others = new ArrayList<Machine>();
    others.add(new Machine(now.partnerNode(), now.partnerKey(), now.partnerKey()));
    // A removed peer's nodes go on serving it. The owner can sign off those that it names.
    host.holdersBeforeRemoval().stream()
        .filter(other -> now.formerKeys().contains(other.key()))
        .forEach(others::add);
    return new CopyRecord(key, isWritten ? Standing.WRITTEN : Standing.UNWRITTEN, others, Set.of());
  }

  Standing standing() {
    return record.standing() == Standing.FOUNDING && !host.assignment().formerKeys().isEmpty()
        ? Standing.JOINING
        : record.standing();
  }

  /** The copy is about to serve. A peer that has had writes never again passes for new. */
  void settle(boolean hasWrites) {
    Standing next =
        hasWrites || record.standing() == Standing.WRITTEN ? Standing.WRITTEN : Standing.UNWRITTEN;
    if (next != record.standing()) {
      save(record.with(next));
    }
  }

  Introduction introduce() {
    return new Introduction(host.assignment().serial(), self(), record.others());
  }

  /** Saves the partner, and all that it knows of, before either can serve on the other's word. */
  void meet(Introduction partner) {
    Assignment now = host.assignment();
    Machine machine = partner.self();
    if (machine.node() != now.partnerNode() || !machine.key().equals(now.partnerKey())) {
      throw new MalformedException("the other copy is not on the machine that the directory names");
    }
    partnersSerial = partner.serial();
    formerKeysAtMeeting = partnersSerial >= now.serial() ? now.formerKeys() : null;
    var others = new ArrayList<>(record.others());
    others.replaceAll(other -> other.isSameAs(machine) ? machine : other);
    include(others, List.of(machine));
    include(others, partner.others());
    replace(others);
  }

  /** Those that may be serving, and are not the partner that the directory names. */
  List<Machine> formers() {
    return hasFormers() ? record.others().stream().filter(this::isFormer).toList() : List.of();
  }

  boolean hasFormers() {
    for (Machine other : record.others()) {
      if (isFormer(other)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFormer(Machine other) {
    Assignment now = host.assignment();
    return other.node() != now.partnerNode() || !other.key().equals(now.partnerKey());
  }

  /** Earlier confirmations say nothing of what a new directory or a new meeting brings. */
  void beginRound() {
    stopped.clear();
    replace(record.others());
  }

  /**
   * @param itsOthers those that it knew of, which this copy may never have met
   */
  void stopped(Machine machine, List<Machine> itsOthers) {
    if (formers().stream().noneMatch(machine::isSameAs)) {
      return;
    }
    stopped.add(machine);
    var others = new ArrayList<>(record.others());
    include(others, itsOthers.stream().filter(Predicate.not(this::hasStopped)).toList());
    others.removeIf(machine::isSameAs);
    replace(others);
  }

  /** Those that are cleared by the word of the machine with this key, which has been replaced. */
  List<Machine> formersThatMayDepart(String key) {
    return accountsForEveryMove(record.others())
        ? formers().stream().filter(former -> former.key().equals(key)).toList()
        : List.of();
  }

  /**
   * Neither a signature nor a replaced machine says which others that machine knew of. So either is
   * enough only if the directory shows no other move that this copy has missed.
   */
  private boolean accountsForEveryMove(List<Machine> others) {
    Assignment now = host.assignment();
    return now.formerKeys().stream()
        .filter(key -> !record.settledKeys().contains(key) && !now.offKeys().contains(key))
        .allMatch(
            key ->
                Stream.concat(others.stream(), stopped.stream())
                    .anyMatch(other -> other.key().equals(key)));
  }

  /** The two copies are in step. */
  void paired() {
    Set<String> keys = formerKeysAtMeeting;
    if (keys != null && !keys.equals(record.settledKeys()) && !hasFormers()) {
      save(new CopyRecord(record.firstKey(), record.standing(), record.others(), keys));
    }
  }

  private boolean hasStopped(Machine machine) {
    return stopped.stream().anyMatch(machine::isSameAs);
  }

  private Machine self() {
    return new Machine(host.assignment().node(), record.firstKey(), host.key());
  }

  private void include(List<Machine> others, List<Machine> more) {
    for (Machine machine : more) {
      if (!machine.isSameAs(self()) && others.stream().noneMatch(machine::isSameAs)) {
        others.add(machine);
      }
    }
  }

  private void replace(List<Machine> others) {
    // A later directory may have given the peer back to a machine that was once off. And
    // before a meeting, a key that is off may be only the old key of the partner itself.
    Assignment now = host.assignment();
    boolean isCurrent = partnersSerial <= now.serial();
    Set<String> off = isCurrent && accountsForEveryMove(others) ? now.offKeys() : Set.of();
    List<Machine> running =
        others.stream().filter(other -> !off.contains(other.key())).distinct().toList();
    if (running.size() > MOST) {
      throw new MalformedException("over " + MOST + " machines are said to hold this peer");
    }
    if (!running.equals(record.others()) || (!isSaved && !running.isEmpty())) {
      save(new CopyRecord(record.firstKey(), record.standing(), running, record.settledKeys()));
    }
  }

  private void save(CopyRecord next) {
    host.save(next);
    record = next;
    isSaved = true;
  }
}
