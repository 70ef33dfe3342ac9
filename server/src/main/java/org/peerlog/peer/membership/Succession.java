package org.peerlog.peer.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.History.CompleteCopy;
import org.peerlog.peer.trust.History.FormerCopy;
import org.peerlog.peer.trust.KeyHandover;
import org.peerlog.peer.trust.Placement;

/** Works out the {@link History} of an owner's next placement from the last one that it signed. */
final class Succession {
  /** As many as two placements have nodes. The rest of the list is the {@link KeyHandover}'s. */
  private static final int MOST_SIGHTINGS = 6;

  private Succession() {}

  /**
   * @param wrap see {@link KeyHandover#wrappedFor}
   */
  static History of(
      @Nullable Placement last,
      List<Placement.Host> hosts,
      long nowMillis,
      OwnerChoices choices,
      BinaryOperator<String> wrap) {
    Placement.Host primary = hosts.getFirst();
    History before = last == null ? History.NONE : last.history();
    boolean primaryChanges = last != null && !last.primary().key().equals(primary.key());
    List<String> formerPrimaries =
        last == null || choices.dropsTokens() ? List.of() : formerPrimaries(last, primary, choices);
    return new History(
        primaryChanges ? nowMillis : before.primarySinceMillis(),
        formerPrimaries,
        choices.dropsTokens() ? nowMillis : before.tokensDroppedAtMillis(),
        last == null ? List.of() : formerCopies(last, hosts, nowMillis, choices.formerIsOff()),
        choices.survivorIsComplete()
            ? hosts.stream().map(host -> new CompleteCopy(host.key(), nowMillis)).toList()
            : sightings(last, primary, formerPrimaries, choices),
        choices.formerIsOff() ? nowMillis : before.signedOffAtMillis(),
        choices.trustsEarlierPrimaries(),
        choices.goOnFrom(),
        handover(last, primary, nowMillis, choices)
            .wrappedFor(hosts.stream().map(Placement.Host::key).toList(), wrap));
  }

  /** Only the primary is believed about the last write, and only once it has had its key. */
  private static KeyHandover handover(
      @Nullable Placement last, Placement.Host primary, long nowMillis, OwnerChoices choices) {
    if (last == null || !(last.history().handover() instanceof KeyHandover before)) {
      return KeyHandover.beginningAt(nowMillis);
    }
    String key = last.primary().key();
    long since = Math.max(last.history().primarySinceMillis(), before.checkedFromMillis());
    boolean isHeard =
        choices.completeCopies().stream()
            .anyMatch(copy -> copy.key().equals(key) && copy.placementMillis() >= since);
    return before
        .hearing(isHeard ? choices.lastWriters().get(key) : null, nowMillis)
        .followedBy(key, primary.key(), nowMillis);
  }

  /**
   * The authority is offline, and takes a node that has long held the peer to have it still. Only
   * the owner can see that it is down or has lost its disk, while the one that is to leave is well.
   */
  static void checkSurvivor(Placement last, List<Placement.Host> hosts, OwnerChoices choices) {
    List<Placement.Host> staying = hosts.stream().filter(host -> last.names(host.key())).toList();
    if (staying.size() != 1 || choices.survivorIsComplete()) {
      return;
    }
    Placement.Host survivor = staying.getFirst();
    List<CompleteCopy> seen = choices.completeCopies();
    if (seen.stream().noneMatch(copy -> copy.key().equals(survivor.key()))
        && seen.stream().anyMatch(copy -> last.names(copy.key()))) {
      throw new ConfigException(
          ("%s would be left with the copy at %s, which has not been seen to have its facts and"
                  + " tokens, though the copy that is to leave has them. Wait until it is serving,"
                  + " or move that one instead. If it is serving and can't be asked from here, say"
                  + " --survivor-is-complete.")
              .formatted(last.peer(), survivor.url()));
    }
  }

  /**
   * The last primary may never have run, so those before it stay until it has been seen to have
   * taken their tokens over.
   */
  private static List<String> formerPrimaries(
      Placement last, Placement.Host primary, OwnerChoices choices) {
    History before = last.history();
    long since = primarySinceMillis(last);
    var keys = new ArrayList<>(before.formerPrimaries());
    if (choices.completeCopies().stream()
        .filter(copy -> copy.key().equals(last.primary().key()))
        .anyMatch(copy -> copy.placementMillis() >= since)) {
      keys.clear();
    }
    keys.remove(last.primary().key());
    keys.add(last.primary().key());
    keys.remove(primary.key());
    return latest(keys);
  }

  private static long primarySinceMillis(Placement last) {
    long since = last.history().primarySinceMillis();
    return since > 0 ? since : last.signedAtMillis();
  }

  /**
   * The authority may never see the last placement. So a primary's sighting, by which those before
   * it were dropped, is repeated for as long as that primary is named and can't be seen again.
   */
  private static List<CompleteCopy> sightings(
      @Nullable Placement last,
      Placement.Host primary,
      List<String> formerPrimaries,
      OwnerChoices choices) {
    var seen = new ArrayList<>(choices.completeCopies());
    if (last == null) {
      return seen;
    }
    List<CompleteCopy> earlier = last.history().completeCopies();
    long latest = earlier.stream().mapToLong(CompleteCopy::placementMillis).max().orElse(0);
    for (CompleteCopy copy : earlier) {
      String key = copy.key();
      boolean wasInItsTerm =
          key.equals(last.primary().key())
              ? copy.placementMillis() >= primarySinceMillis(last)
              : !last.names(key) && copy.placementMillis() == latest;
      boolean isOwnersWord = copy.placementMillis() == last.signedAtMillis();
      if (wasInItsTerm
          && !isOwnersWord
          && (key.equals(primary.key()) || formerPrimaries.contains(key))
          && seen.stream().noneMatch(each -> each.key().equals(key))
          && seen.size() < MOST_SIGHTINGS) {
        seen.add(copy);
      }
    }
    return seen;
  }

  /** The other copy may have missed any number of directories, so they are all repeated. */
  private static List<FormerCopy> formerCopies(
      Placement last, List<Placement.Host> hosts, long nowMillis, boolean areOff) {
    var copies = new ArrayList<>(last.history().formerCopies());
    last.hosts().forEach(host -> copies.add(new FormerCopy(host, nowMillis, false)));
    copies.removeIf(copy -> hosts.stream().anyMatch(host -> host.key().equals(copy.host().key())));
    copies.replaceAll(
        copy -> new FormerCopy(copy.host(), copy.leftAtMillis(), areOff || copy.isOff()));
    return latest(copies);
  }

  private static <T> List<T> latest(List<T> all) {
    return all.subList(Math.max(0, all.size() - History.LONGEST_LIST), all.size());
  }
}
