package org.peerlog.peer.trust;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LogPlace;

/**
 * What a {@link Placement} says of the nodes that held the peer before. An owner does not know
 * which of its placements were put in force, so each one repeats what may still matter of the
 * earlier ones. Keys are fingerprints, and times are those at which placements were signed.
 *
 * @param primarySinceMillis when the owner first signed for the present primary, in this term
 * @param formerPrimaries the keys that may have signed the peer's last list of tokens, oldest first
 * @param tokensDroppedAtMillis no token from before this placement is believed; 0 if there is none
 * @param formerCopies the latest nodes that the peer has left, oldest first
 * @param completeCopies the nodes that the owner found to have the peer's facts and tokens
 * @param signedOffAtMillis the last placement that vouched that every other copy was off, even one
 *     that it did not list; 0 if there is none
 * @param trustsEarlierPrimaries whether the present primary may take over a list from any of the
 *     former ones, and not only from the last that was in force
 * @param goOnFrom see {@link org.peerlog.datalog.directory.Roster#goOnFrom}
 * @param handover null if the tools of an earlier release signed it
 */
public record History(
    long primarySinceMillis,
    List<String> formerPrimaries,
    long tokensDroppedAtMillis,
    List<FormerCopy> formerCopies,
    List<CompleteCopy> completeCopies,
    long signedOffAtMillis,
    boolean trustsEarlierPrimaries,
    @Nullable LogPlace goOnFrom,
    @Nullable KeyHandover handover) {
  public static final History NONE = new History(0, List.of(), 0, List.of(), List.of(), 0);

  /** The longest that any of the lists may be, since every member keeps them. */
  public static final int LONGEST_LIST = 16;

  private static final String TRUSTS_EARLIER = ";earlier-primaries=trusted";
  private static final String GO_ON_FROM = ";go-on-from=";
  private static final Pattern KEY = Pattern.compile("[0-9a-f]{64}");

  /**
   * @param leftAtMillis the placement that last took the peer from it
   * @param isOff whether the owner vouches that this copy is not serving, and never will again
   */
  public record FormerCopy(Placement.Host host, long leftAtMillis, boolean isOff) {}

  /**
   * @param placementMillis the placement under which the node with that key had everything
   */
  public record CompleteCopy(String key, long placementMillis) {}

  public History {
    formerPrimaries = List.copyOf(formerPrimaries);
    formerCopies = List.copyOf(formerCopies);
    completeCopies = List.copyOf(completeCopies);
  }

  /** With no trust in earlier primaries, no place to go on from, and no keys. */
  public History(
      long primarySinceMillis,
      List<String> formerPrimaries,
      long tokensDroppedAtMillis,
      List<FormerCopy> formerCopies,
      List<CompleteCopy> completeCopies,
      long signedOffAtMillis) {
    this(
        primarySinceMillis,
        formerPrimaries,
        tokensDroppedAtMillis,
        formerCopies,
        completeCopies,
        signedOffAtMillis,
        false,
        null,
        null);
  }

  /** One word, with no space in it. */
  public String text() {
    var complete = new ArrayList<>(completeCopies);
    if (handover != null) {
      complete.addAll(handover.items());
    }
    return String.join(
        ";",
        "primary-since=" + primarySinceMillis,
        "former-primaries=" + String.join(",", formerPrimaries),
        "tokens-dropped-at=" + tokensDroppedAtMillis,
        "former-copies=" + join(formerCopies, History::text),
        "complete=" + join(complete, copy -> copy.key + "@" + copy.placementMillis),
        "signed-off-at="
            + signedOffAtMillis
            + (goOnFrom == null ? "" : GO_ON_FROM + goOnFrom)
            + (trustsEarlierPrimaries ? TRUSTS_EARLIER : ""));
  }

  /** Whether the word is from a placement in format 1, which has only a former primary's key. */
  static boolean isFirstFormat(String word) {
    return !word.contains("=");
  }

  /** The word may be hostile. */
  static History parse(String word) {
    if (isFirstFormat(word)) {
      return word.equals(Placement.NOBODY)
          ? NONE
          : new History(0, List.of(key(word)), 0, List.of(), List.of(), 0);
    }
    try {
      List<String> values =
          Arrays.stream(word.split(";", -1)).map(part -> part.split("=", 2)[1]).toList();
      List<CompleteCopy> complete =
          items(values.get(4))
              .map(item -> new CompleteCopy(key(item[0]), Long.parseLong(item[1])))
              .toList();
      var history =
          new History(
              Long.parseUnsignedLong(values.get(0)),
              items(values.get(1)).map(item -> key(item[0])).toList(),
              Long.parseUnsignedLong(values.get(2)),
              items(values.get(3)).map(History::formerCopy).toList(),
              KeyHandover.itemsBefore(complete),
              Long.parseUnsignedLong(values.get(5)),
              word.endsWith(TRUSTS_EARLIER),
              word.contains(GO_ON_FROM) ? LogPlace.parse(values.get(6)) : null,
              KeyHandover.atEndOf(complete));
      if (!history.text().equals(word)) {
        throw damaged();
      }
      return history;
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new TrustException("a placement's history is damaged", e);
    }
  }

  private static String text(FormerCopy copy) {
    return String.join(
        "@",
        copy.host.key(),
        copy.isOff ? "off" : "left",
        String.valueOf(copy.leftAtMillis),
        copy.host.url());
  }

  private static FormerCopy formerCopy(String[] item) {
    return new FormerCopy(
        new Placement.Host(item[3], key(item[0])), Long.parseLong(item[2]), item[1].equals("off"));
  }

  private static <T> String join(List<T> items, Function<T, String> text) {
    return items.stream().map(text).collect(joining(","));
  }

  private static Stream<String[]> items(String list) {
    String[] items = list.isEmpty() ? new String[0] : list.split(",", -1);
    if (items.length > LONGEST_LIST) {
      throw damaged();
    }
    return Arrays.stream(items).map(item -> item.split("@", 4));
  }

  private static String key(String text) {
    if (!KEY.matcher(text).matches()) {
      throw damaged();
    }
    return text;
  }

  private static TrustException damaged() {
    return new TrustException("a placement's history is damaged");
  }
}
