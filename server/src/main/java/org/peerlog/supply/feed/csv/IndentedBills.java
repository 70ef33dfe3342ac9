package org.peerlog.supply.feed.csv;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.KeyedHash;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/**
 * Turns the levels of an indented bill into assemblies and their lines. Such a file repeats a
 * sub-assembly's lines under each of its uses.
 *
 * <p>Invariant: an assembly's lines are passed on once, and only if all its uses agree on them. It
 * holds the lines of the assemblies that are open, and two hashes for each that is finished.
 */
final class IndentedBills {
  private static final Pattern LEVEL = Pattern.compile("[._*+> -]*\\d{1,3}(\\.0)?");
  private static final Pattern OUTLINE = Pattern.compile("\\d{1,9}(\\.\\d{1,9}){0,99}\\.?");

  private static final Pattern IDLE_ZEROS = Pattern.compile("^0+|(\\.\\d*?)0+$");
  private static final int VALUE_BYTES = 48;
  private static final int FINISHED_BYTES = 64;

  /** By the hash of an assembly, the hash of its lines, which ignores their order. */
  private final Long2LongMap finished = new Long2LongOpenHashMap();

  /** The product, then each assembly down to the last row. */
  private final List<Bill> open = new ArrayList<>();

  /** By depth, the last outline number. */
  private final Map<Integer, String> outlines = new HashMap<>();

  private final Notes mistakes;
  private long openBytes;
  private long mostOpenBytes;
  private String file = "";
  private @Nullable UnitSections sink;

  private record Line(int number, Value[] row, String unit) {}

  /** With no assembly, it was left out, and so is all below it. */
  private record Bill(@Nullable Value assembly, int line, List<Line> lines) {}

  IndentedBills(Notes mistakes) {
    this.mistakes = mistakes;
  }

  void startFile(String name, UnitSections rows) {
    open.clear();
    outlines.clear();
    file = name;
    sink = rows;
  }

  /** How far below its product a row is. The product's own row is at 0. */
  static int depth(String field, Layout layout) {
    boolean isOutline = layout.columns().containsKey(Layout.OUTLINE);
    String column = layout.columns().get(isOutline ? Layout.OUTLINE : Layout.LEVEL);
    if (!(isOutline ? OUTLINE : LEVEL).matcher(field).matches()) {
      throw new BadFieldException(
          ("%s is \"%s\"; columns.level takes levels such as 2 or ..2, and columns.outline takes"
                  + " numbers such as 1.4.2")
              .formatted(column, field));
    }
    int level =
        isOutline && !field.equals("0")
            ? field.split("\\.", 0).length
            : Integer.parseInt(field.replaceAll("^\\D+|(?<=\\d)\\.0$", ""));
    if (level < layout.productLevel()) {
      throw new BadFieldException(
          "%s is \"%s\", which is above the product's level".formatted(column, field));
    }
    return level - layout.productLevel();
  }

  /** Starts a product that has no row of its own, unless it is the one that is open. */
  void enterProduct(Value product, int line) throws IOException {
    if (open.isEmpty() || !product.equals(open.getFirst().assembly)) {
      closeFrom(0);
      open.add(new Bill(product, line, new ArrayList<>()));
    }
  }

  /**
   * Finishes the bills that a row at this depth ends, and opens one for the row, which counts as
   * left out until it is {@linkplain #keep kept}.
   *
   * @return whether the row is inside one that was left out
   */
  boolean enter(int depth, int line) throws IOException {
    boolean hasNoProduct = open.isEmpty() && depth > 0;
    boolean jumps = depth > open.size();
    closeFrom(depth);
    while (open.size() <= depth) {
      open.add(new Bill(null, line, List.of()));
    }
    if (hasNoProduct) {
      throw new BadFieldException(
          "no line above this one names the product; give defaults.assembly in the mapping file, or"
              + " product_level if this line is the product");
    }
    if (jumps) {
      throw new BadFieldException(
          "the level is more than one below the line above; the lines must stay in their order");
    }
    return depth > 0 && open.get(depth - 1).assembly == null;
  }

  /** Refuses 1.4.2 anywhere but under 1.4, as in a file that was sorted or filtered. */
  void checkOutline(int depth, String field) {
    String number = field.endsWith(".") ? field.substring(0, field.length() - 1) : field;
    outlines.put(depth, number);
    int dot = number.lastIndexOf('.');
    if (dot > 0
        && outlines.get(depth - 1) instanceof String above
        && !withoutIdleZeros(above).equals(withoutIdleZeros(number.substring(0, dot)))) {
      throw new BadFieldException(
          "%s stands under %s; the lines must stay in their order, and none may be missing"
              .formatted(number, above));
    }
  }

  /** A spreadsheet takes 01.10 for the number 1.1. */
  private static String withoutIdleZeros(String outline) {
    return IDLE_ZEROS.matcher(outline).replaceAll("$1");
  }

  /** The assembly into which the last row goes. */
  @Nullable Value parent() {
    return open.get(open.size() - 2).assembly;
  }

  /** The line that names that assembly. */
  int parentLine() {
    return open.get(open.size() - 2).line;
  }

  /** Adds the last row to its assembly's bill. */
  void add(int line, Value[] row, String unit) {
    openBytes += bytesOf(row) + unit.length();
    Fuel.spend(0, Math.max(0, openBytes - mostOpenBytes));
    mostOpenBytes = Math.max(mostOpenBytes, openBytes);
    open.get(open.size() - 2).lines.add(new Line(line, row, unit));
  }

  /** Lets the rows below the last one go into its part. */
  void keep(Value part) {
    open.add(new Bill(part, open.removeLast().line, new ArrayList<>()));
  }

  void endFile() throws IOException {
    closeFrom(0);
  }

  private void closeFrom(int depth) throws IOException {
    while (open.size() > depth) {
      Bill bill = open.removeLast();
      if (bill.assembly != null && !bill.lines.isEmpty()) {
        finish(bill, hash(bill.assembly));
      }
    }
  }

  private static long bytesOf(Value[] row) {
    return VALUE_BYTES * (row.length + 1L) + SizeLimits.textBytes(row, row.length);
  }

  static long hash(Value... values) {
    return KeyedHash.of(Row.of(values).copy().bytes());
  }

  private void finish(Bill bill, long assembly) throws IOException {
    long lines = 0;
    for (Line line : bill.lines) {
      lines += hash(Value.of(hash(line.row)), Value.of(line.unit));
      openBytes -= bytesOf(line.row) + line.unit.length();
    }
    if (!finished.containsKey(assembly)) {
      Fuel.spend(0, FINISHED_BYTES);
      finished.put(assembly, lines);
      for (Line line : bill.lines) {
        requireNonNull(sink).accept(line.number, line.row, line.unit);
      }
    } else if (finished.get(assembly) != lines) {
      mistakes.add(
          file,
          bill.line,
          ("%s has other lines here than where it was listed before; a part has one bill, so export"
                  + " one revision, with each quantity for one of its assembly")
              .formatted(bill.assembly));
    }
  }
}
