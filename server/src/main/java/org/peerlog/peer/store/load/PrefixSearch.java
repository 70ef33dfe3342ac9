package org.peerlog.peer.store.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.SortedPage;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/**
 * Finds the leading values of an index that pass a test of prefixes, and reads few others. An index
 * keeps the texts of one length in byte order, so it is walked as a trie is: from a text that
 * fails, the search seeks to the next prefix that passes.
 *
 * <p>Invariant: if each prefix of a text that passes does so too, the search gives what a scan
 * would. Its pages grow with their number, so it never costs much more than that scan.
 */
public final class PrefixSearch {
  private static final int FEWEST_FACTS = 2;
  private static final int MOST_FACTS = 4096;
  private static final int PAGES_FOR_A_FACT = 128;
  private static final int FIRST_BEYOND_ASCII = 0x80;

  private final Value[] fixed;
  private final Predicate<String> mayBegin;
  private final Consumer<Value> action;
  private @Nullable Value last;
  private boolean hasLastPassed;

  private PrefixSearch(Value[] fixed, Predicate<String> mayBegin, Consumer<Value> action) {
    this.fixed = fixed;
    this.mayBegin = mayBegin;
    this.action = action;
  }

  /** Gives each such value once. */
  public static void forEach(
      Snapshot facts,
      Index index,
      Predicate<String> mayBegin,
      Runnable pause,
      Consumer<Value> action) {
    forEach(facts, index, Value.NONE, mayBegin, pause, action);
  }

  /** Searches the column after some fixed values, among the facts that begin with those. */
  static void forEach(
      Snapshot facts,
      Index index,
      Value[] fixed,
      Predicate<String> mayBegin,
      Runnable pause,
      Consumer<Value> action) {
    var search = new PrefixSearch(fixed, mayBegin, action);
    byte[] from = fixed.length == 0 ? null : SortKeys.of(fixed, 0);
    for (long pages = 0; pages == 0 || from != null; pages++) {
      pause.run();
      int most = Math.clamp(pages / PAGES_FOR_A_FACT, FEWEST_FACTS, MOST_FACTS);
      SortedPage page = facts.readSorted(index, from, most);
      page.facts().stream().filter(search::isWithin).map(search::leadOf).forEach(search::offer);
      from =
          page.resume() instanceof byte[] next && search.isWithin(next)
              ? search.seekFrom(next)
              : null;
    }
  }

  private boolean isWithin(byte[] key) {
    return Arrays.equals(SortKeys.row(key, fixed.length), fixed);
  }

  private Value leadOf(byte[] key) {
    return SortKeys.row(key, fixed.length + 1)[fixed.length];
  }

  private void offer(Value value) {
    if (!value.equals(last)) {
      last = value;
      hasLastPassed = mayBegin.test(value.toString());
      if (hasLastPassed) {
        action.accept(value);
      }
    }
  }

  /** Where to go on, if this key is the first that has not been read. */
  private byte[] seekFrom(byte[] unread) {
    if (!(leadOf(unread) instanceof Text text) || text.utf8().length == 0) {
      return unread;
    }
    byte[] target = text.utf8().clone();
    String name = text.toString();
    if (text.equals(last) && hasLastPassed) {
      target[target.length - 1]++; // UTF-8 has no 0xFF.
    } else if (mayBegin.test(name) || !Arrays.equals(name.getBytes(UTF_8), target)) {
      return unread;
    } else {
      skipFailingPrefix(name, target);
    }
    Value[] next = Arrays.copyOf(fixed, fixed.length + 1);
    next[fixed.length] = new Text(target);
    return SortKeys.of(next, 0);
  }

  /** Raises a name's bytes to the least of that length that could pass. */
  private void skipFailingPrefix(String name, byte[] target) {
    int passing = 0;
    for (int failing = name.codePointCount(0, name.length()); failing - passing > 1; ) {
      int middle = (passing + failing) >>> 1;
      if (mayBegin.test(name.substring(0, name.offsetByCodePoints(0, middle)))) {
        passing = middle;
      } else {
        failing = middle;
      }
    }
    String start = name.substring(0, name.offsetByCodePoints(0, passing));
    int at = start.getBytes(UTF_8).length;
    int point = name.codePointAt(start.length());
    if (point >= FIRST_BEYOND_ASCII) {
      int end = at + Character.toString(point).getBytes(UTF_8).length;
      target[end - 1]++;
      Arrays.fill(target, end, target.length, (byte) 0);
      return;
    }
    do {
      point++;
    } while (point < FIRST_BEYOND_ASCII && !mayBegin.test(start + (char) point));
    target[at] = (byte) point;
    Arrays.fill(target, at + 1, target.length, (byte) 0);
  }
}
