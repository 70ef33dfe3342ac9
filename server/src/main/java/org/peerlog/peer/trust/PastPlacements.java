package org.peerlog.peer.trust;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.peerlog.datalog.directory.Roster;

/**
 * The placements that were in force before each peer's last one, oldest first. Only the authority
 * knows which those were. They are in the directory so that a restored authority gets them back.
 */
public record PastPlacements(Map<String, List<Roster>> byPeer) {
  public static final PastPlacements NONE = new PastPlacements(Map.of());
  static final String WORD = "earlier";

  private static final String OFF = "others-off";

  public PastPlacements {
    byPeer = Map.copyOf(byPeer);
  }

  /** With this one, which is the peer's last. */
  List<Roster> upTo(Placement last) {
    var all = new ArrayList<>(byPeer.getOrDefault(last.peer(), List.of()));
    all.add(last.roster());
    return all;
  }

  /**
   * @param before each peer's last placement, also of those that have been removed
   * @param after the same in the next directory
   * @throws TrustException if a placement comes into force again, since an old folder has its stamp
   */
  PastPlacements advanced(Map<String, Placement> before, Map<String, Placement> after) {
    var next = new TreeMap<>(byPeer);
    next.keySet().retainAll(after.keySet());
    after.forEach(
        (peer, placement) -> {
          if (before.get(peer) instanceof Placement was && !was.equals(placement)) {
            next.put(peer, pastOf(was, placement.roster()));
          }
        });
    return new PastPlacements(next);
  }

  private List<Roster> pastOf(Placement was, Roster next) {
    List<Roster> past = upTo(was);
    if (past.stream().anyMatch(roster -> roster.stamp() == next.stamp())) {
      throw new TrustException(
          "this placement of "
              + was.peer()
              + " has been in force before; have its owner sign again");
    }
    return List.copyOf(past.subList(Math.max(0, past.size() + 1 - Roster.MOST), past.size()));
  }

  String text() {
    var text = new StringBuilder();
    new TreeMap<>(byPeer)
        .forEach((peer, past) -> past.forEach(roster -> text.append(line(peer, roster))));
    return text.toString();
  }

  private static String line(String peer, Roster roster) {
    return String.join(
            " ",
            WORD,
            peer,
            HexFormat.of().toHexDigits(roster.stamp()),
            Long.toString(roster.placedAtMillis()),
            String.join(",", roster.keys()),
            roster.othersAreOff() ? OFF : "-")
        + "\n";
  }

  static PastPlacements parse(List<String[]> lines) {
    var byPeer = new TreeMap<String, List<Roster>>();
    for (String[] words : lines) {
      byPeer
          .computeIfAbsent(words[1], _ -> new ArrayList<>())
          .add(
              new Roster(
                  HexFormat.fromHexDigitsToLong(words[2]),
                  Long.parseLong(words[3]),
                  List.of(words[4].split(",", -1)),
                  words[5].equals(OFF),
                  null));
    }
    return new PastPlacements(byPeer);
  }
}
