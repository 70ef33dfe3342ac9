package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.peer.trust.History.CompleteCopy;

/**
 * The part of a {@link History} that gives each node a key for the codes on its writes, and gives
 * the primary those of the former primaries too. A key is named by a hash of its node's
 * fingerprint.
 *
 * <p>Invariant: the last write was made by the placement's primary or by one of the {@link
 * #formers}, with that key, unless it is from before {@link #checkedFromMillis}.
 *
 * <p>Every member's node must read a placement, whatever its release. So this is written at the end
 * of the list of complete copies, as items with negative times and keys that no node has.
 *
 * @param checkedFromMillis see {@link org.peerlog.datalog.directory.CodeKeys}
 * @param formers the names of the former primaries' keys
 * @param wrapped each node's own key, and then the formers' for the primary
 */
public record KeyHandover(long checkedFromMillis, List<String> formers, List<String> wrapped) {
  /** Each takes two items of a list of {@link History#LONGEST_LIST}. */
  private static final int MOST_FORMERS = 3;

  // In place of an item's time.
  private static final long START = -1;
  private static final long FORMER = -2;
  private static final long WRAPPED = -3;

  /** No fingerprint begins so. */
  private static final String BEFORE_TIME = "0".repeat(48);

  public KeyHandover {
    formers = List.copyOf(formers);
    wrapped = List.copyOf(wrapped);
  }

  /** For an owner who can't say what code the last write has. */
  public static KeyHandover beginningAt(long nowMillis) {
    return new KeyHandover(nowMillis, List.of(), List.of());
  }

  /**
   * @param said by the primary, under a placement with these keys; null if it was not heard
   */
  public KeyHandover hearing(@Nullable LastWriter said, long nowMillis) {
    return switch (said) {
      case THIS_PRIMARY -> beginningAt(0);
      case FORMER_PRIMARY -> new KeyHandover(0, formers, wrapped);
      // To begin again would have the owner send this placement before the primary is heard.
      case NOT_YET -> checkedFromMillis > 0 ? this : beginningAt(nowMillis);
      case UNKNOWN -> beginningAt(nowMillis);
      case null -> this;
    };
  }

  /** That of the next placement, with nothing wrapped yet. The primaries are fingerprints. */
  public KeyHandover followedBy(String lastPrimary, String primary, long nowMillis) {
    var next = new ArrayList<>(formers);
    next.add(nameOf(lastPrimary));
    next.remove(nameOf(primary));
    return next.size() > MOST_FORMERS
        ? beginningAt(nowMillis)
        : new KeyHandover(checkedFromMillis, next, List.of());
  }

  /**
   * @param nodes fingerprints, the primary's first
   * @param wrap from a node's fingerprint and a key's name, to 64 hexadecimal digits
   */
  public KeyHandover wrappedFor(List<String> nodes, BinaryOperator<String> wrap) {
    Stream<String> own = nodes.stream().map(node -> wrap.apply(node, nameOf(node)));
    Stream<String> handed = formers.stream().map(name -> wrap.apply(nodes.getFirst(), name));
    return new KeyHandover(checkedFromMillis, formers, Stream.concat(own, handed).toList());
  }

  private static String nameOf(String fingerprint) {
    return Keys.sha256(fingerprint.getBytes(UTF_8));
  }

  List<CompleteCopy> items() {
    var items = new ArrayList<CompleteCopy>();
    items.add(new CompleteCopy(BEFORE_TIME + HexFormat.of().toHexDigits(checkedFromMillis), START));
    formers.forEach(name -> items.add(new CompleteCopy(name, FORMER)));
    wrapped.forEach(key -> items.add(new CompleteCopy(key, WRAPPED)));
    return items;
  }

  /** The items before it. A node chooses the time in its own, but can't make that pass for more. */
  static List<CompleteCopy> itemsBefore(List<CompleteCopy> items) {
    return items.stream()
        .takeWhile(item -> item.placementMillis() != START || !item.key().startsWith(BEFORE_TIME))
        .toList();
  }

  static @Nullable KeyHandover atEndOf(List<CompleteCopy> items) {
    List<CompleteCopy> own = items.subList(itemsBefore(items).size(), items.size());
    if (own.isEmpty()) {
      return null;
    }
    long from = HexFormat.fromHexDigitsToLong(own.getFirst().key().substring(BEFORE_TIME.length()));
    return new KeyHandover(from, keysOf(FORMER, own), keysOf(WRAPPED, own));
  }

  private static List<String> keysOf(long kind, List<CompleteCopy> items) {
    return items.stream()
        .filter(item -> item.placementMillis() == kind)
        .map(CompleteCopy::key)
        .toList();
  }
}
