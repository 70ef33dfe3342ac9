package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.RowBatch;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The bills of an audit's parts, as their own makers give them. The parts come through suppliers,
 * who could leave some out, so the two are checked against each other. A part is known by its
 * number in the set of parts, and a line is a part's name, its maker's and its supplier's.
 */
final class Bills {
  static final int COLUMNS = 3;

  /** Among so many calls, a line is looked for even if it is out of their order. */
  private static final int FEW_CALLS = 12;

  private final Parts parts;
  private final MemoryAccount memory;
  private final Tally tally;
  private final BitSet withLines = new BitSet();
  private final BitSet traced = new BitSet();

  // A use is one line of one bill. Uses are numbered as they come.
  private final Ints assemblies;
  private final Ints components;
  private int uses;

  /** By component. It is filled on first need, since an audit that passes has none. */
  private final Chains usesOf;

  private int chainedUses;
  private final BitSet boughtOutside = new BitSet();

  /** By use: 0, or one more than the number of its supplier among the {@link #nonMembers}. */
  private final Ints suppliers;

  private final RowSet nonMembers;

  // The last lines whose parts are still to be numbered, and their uses.
  private final RowBatch unnumbered = new RowBatch();
  private final int[] usesOfUnnumbered = new int[RowBatch.SIZE];

  private final Row view = new Row();

  /** By assembly: 0, or one more than the first part of its bill that was not reached. */
  private final Ints firstUnreached;

  /**
   * One way in which a part comes into the bills.
   *
   * @param nonMember whom the part's maker buys it from, or null if it comes from the maker itself
   */
  record Supply(@Nullable Value nonMember, IntList uses) {
    static final Supply BY_NO_LINE = new Supply(null, IntList.of());
  }

  Bills(Parts parts, MemoryAccount memory) {
    this.parts = parts;
    this.memory = memory;
    suppliers = new Ints(memory);
    nonMembers = new RowSet(memory);
    firstUnreached = new Ints(memory);
    tally = new Tally(memory);
    usesOf = new Chains(memory);
    assemblies = Ints.forLog(memory);
    components = Ints.forLog(memory);
  }

  /** Counts the lines that came outside a pack. */
  Tally tally() {
    return tally;
  }

  /**
   * Adds a whole pack of lines with no search for their parts, if each is of one of those parts,
   * from its own maker. Otherwise it adds none, and returns false.
   */
  boolean addCalled(int assembly, Row pack, IntArrayList calls) {
    int count = calls.size();
    int mostTries = count <= FEW_CALLS ? count : 1;
    int use = uses;
    int call = 0;
    boolean namesAnother = false;
    for (int at = pack.from(); at < pack.to(); use++) {
      int part = -1;
      int length = 0;
      for (int tries = 0; length == 0; tries++) {
        if (tries == mostTries) {
          return false;
        }
        part = calls.getInt(call);
        call = call + 1 == count ? 0 : call + 1;
        length = lengthOfLine(parts.row(part, view), pack, at);
      }
      at += length;
      assemblies.set(use, assembly);
      components.set(use, part);
      namesAnother |= part != assembly;
    }
    uses = use;
    if (namesAnother) {
      withLines.set(assembly);
    }
    return true;
  }

  /** It is 0 unless the pack has that part there, and its maker twice, all as short texts. */
  private static int lengthOfLine(Row part, Row pack, int at) {
    byte[] key = part.bytes();
    int nameLength = key[part.from()];
    int makerLength = part.length() - nameLength;
    int length = part.length() + makerLength;
    return nameLength > 0
            && key[part.from() + nameLength] == makerLength
            && length <= pack.to() - at
            && part.isAt(pack.bytes(), at)
            && Row.areEqual(
                key, part.from() + nameLength, pack.bytes(), at + part.length(), makerLength)
        ? length
        : 0;
  }

  /** Only a part's own maker can say that it bought the part from a non-member. */
  void add(int assembly, Row line) {
    byte[] bytes = line.bytes();
    int maker = line.after(line.from());
    int supplier = line.after(maker);
    int use = uses++;
    if (line.to() - supplier != supplier - maker
        || !Row.areEqual(bytes, maker, bytes, supplier, supplier - maker)) {
      noteSupplier(use, assembly, line);
    }
    assemblies.set(use, assembly);
    usesOfUnnumbered[unnumbered.size()] = use;
    if (unnumbered.add(bytes, line.from(), supplier)) {
      numberLines();
    }
  }

  private void noteSupplier(int use, int assembly, Row line) {
    if (line.columns(1, 1).equals(parts.encodedMakerOf(assembly))) {
      suppliers.set(use, RowSet.numberOf(nonMembers.add(0, line.columns(2, 1))) + 1);
    }
  }

  /** The lines that were added count only after this. */
  void numberLines() {
    int count = unnumbered.addTo(parts.all);
    for (int i = 0; i < count; i++) {
      int use = usesOfUnnumbered[i];
      int component = unnumbered.number(i);
      components.set(use, component);
      if (suppliers.get(use) != 0) {
        boughtOutside.set(component);
      }
      if (component != assemblyOf(use)) {
        withLines.set(assemblyOf(use));
      }
    }
  }

  /**
   * A part may travel to the origin by way of its maker. If that fails, its buyer's line counts.
   */
  void listPartsOf(Predicate<Value> isFailedMaker) {
    for (int use = 0; use < uses; use++) {
      int part = componentOf(use);
      if (!parts.isListed(part) && isFailedMaker.test(parts.makerOf(part))) {
        parts.list(part);
      }
    }
  }

  /** A line that names only the part itself is no bill. */
  boolean hasLines(int part) {
    return withLines.get(part);
  }

  /** The first line of the part's bill that was not reached, or null if they all were. */
  Value @Nullable [] unreachedLine(int part, Viewpoint seen) {
    int first = seen.unreached() >= 0 ? seen.unreached() : firstUnreached.get(part) - 1;
    return first < 0 ? null : parts.row(first).values(2);
  }

  /**
   * Finds the parts whose bills lead to an end, at any depth. Call it once all rows have come. A
   * line to a part that was not reached counts as an end, since it is a finding in itself.
   */
  void trace(IntPredicate isEnd, boolean isComplete) {
    for (int part = parts.nextListed(0); part >= 0; part = parts.nextListed(part + 1)) {
      if (isEnd.test(part)) {
        traced.set(part);
      }
    }
    // A bill mostly comes before those of its parts, so going backwards few lines are left open.
    var open = new Ints(memory);
    var openUsesOf = new Chains(memory);
    var waiting = new Ints(memory);
    int openCount = 0;
    for (int use = uses - 1; use >= 0; use--) {
      int assembly = assemblyOf(use);
      int component = componentOf(use);
      boolean isReached = parts.isReached(component);
      if (!isReached) {
        noteUnreached(assembly, component);
      }
      if (traced.get(assembly)) {
        continue;
      }
      // In an incomplete answer the part may yet be reached, and lead round a loop.
      if (!traced.get(component) && (isReached || !isComplete)) {
        open.set(openCount++, assembly);
        openUsesOf.add(component);
        continue;
      }
      traced.set(assembly);
      waiting.set(0, assembly);
      for (int waitingCount = 1; waitingCount > 0; ) {
        int part = waiting.get(--waitingCount);
        for (int at = openUsesOf.newest(part); at != Chains.END; at = openUsesOf.older(at)) {
          if (!traced.get(open.get(at))) {
            traced.set(open.get(at));
            waiting.set(waitingCount++, open.get(at));
          }
        }
      }
    }
  }

  private void noteUnreached(int assembly, int component) {
    int first = firstUnreached.get(assembly) - 1;
    if (first < 0 || parts.compare(component, first) < 0) {
      firstUnreached.set(assembly, component + 1);
    }
  }

  IntList usesOf(int part) {
    var found = new IntArrayList();
    for (int use = newestUse(part); use != Chains.END; use = olderUse(use)) {
      found.add(use);
    }
    Fuel.spend(found.size(), 0);
    return found;
  }

  /** The uses of the parts that are listed. */
  IntStream uses() {
    return IntStream.range(0, uses).filter(use -> parts.isListed(componentOf(use)));
  }

  int useCount() {
    return uses;
  }

  int assemblyOf(int use) {
    return assemblies.get(use);
  }

  int componentOf(int use) {
    return components.get(use);
  }

  /** Whom the line names as the supplier, if that is not the part's maker. */
  @Nullable Value nonMemberOf(int use) {
    int supplier = suppliers.get(use) - 1;
    return supplier < 0 ? null : nonMembers.row(supplier).reader().getValue();
  }

  /** Whether some line gives a non-member as the part's supplier. */
  boolean isBoughtOutside(int part) {
    return boughtOutside.get(part);
  }

  /**
   * At least one, with the non-members in order. A maker whose bill for a part has nothing but that
   * same part from non-members only resells it, and so supplies none of its own.
   */
  List<Supply> supplies(int part, boolean isProduct) {
    var bought = new TreeMap<Value, IntList>();
    var made = new IntArrayList();
    boolean isResold = false;
    for (int use : usesOf(part).toIntArray()) {
      if (nonMemberOf(use) instanceof Value supplier) {
        bought.computeIfAbsent(supplier, _ -> new IntArrayList()).add(use);
        isResold |= assemblyOf(use) == part && !hasLines(part);
      } else if (assemblyOf(use) != part || hasLines(part)) { // Such a line alone is no bill.
        made.add(use);
      }
    }
    List<Supply> all = new ArrayList<>();
    bought.forEach((supplier, some) -> all.add(new Supply(supplier, some)));
    if (!isResold && (isProduct || !made.isEmpty() || bought.isEmpty())) {
      all.add(new Supply(null, made));
    }
    return all;
  }

  /** With {@link #olderUse}, it gives each use of the part, and then {@link Chains#END}. */
  int newestUse(int part) {
    for (; chainedUses < uses; chainedUses++) {
      usesOf.add(componentOf(chainedUses));
    }
    return usesOf.newest(part);
  }

  int olderUse(int use) {
    return usesOf.older(use);
  }

  boolean isTraced(int part) {
    return traced.get(part);
  }
}
