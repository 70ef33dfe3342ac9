package org.peerlog.keelworks;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.keelworks.graph.Dice;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.SupplyGraph;

/**
 * What recalls and screening read, for the largest member's products and all that is in them. It
 * adds tables under the standard rules, and changes no part or bill.
 *
 * <p>A product has serial numbers, which are all shipped, and any other part has a few lots. Four
 * lines in five are traced. One part in a thousand has a suspect lot, a restricted origin, or no
 * declaration.
 */
public final class Lots {
  public static final int SELLER = SupplyGraph.PRODUCT_MAKER;
  public static final String TOPIC = "origin";
  public static final String RESTRICTED_ORIGIN = "XX";

  private static final int LOTS_OF_A_PART = 4;
  private static final double TRACED = 0.8;
  private static final double RARE = 0.001;
  private static final List<String> ORIGINS = List.of("DE", "FR", "JP", "US", "GB");

  private final Keelworks world;
  private final Dice dice;
  private final int serialsOfAProduct;
  private final LongSet products = new LongLinkedOpenHashSet();
  private final LongList parts;

  /** A lot or a serial number. */
  public record Lot(long part, int number) {
    public static final int ANY = -1;

    public String name() {
      return number == ANY ? "*" : "L" + Integer.toString(number + 1000 * (int) (part % 997));
    }
  }

  /** The tables, each with its columns. */
  public enum Table {
    LOT_INPUT("part,lot,input,maker,input_lot"),
    SHIPMENT("part,lot,customer,day"),
    NOTICE("id,part,maker,lot,kind,day"),
    DECLARATION("part,maker,topic,value,until,document"),
    RESTRICTED("topic,value,list");

    public final String header;

    Table(String header) {
      this.header = header;
    }
  }

  /** It has fewer products if the seller has no more. */
  public Lots(Keelworks world, int mostProducts, int serials) {
    this.world = world;
    dice = world.dice("lots");
    products.addAll(Portfolios.productsOf(world, SELLER));
    var line = new LongArrayList();
    world.graph().products(line::add);
    line.longStream().limit(Math.max(0, mostProducts - products.size())).forEach(products::add);
    serialsOfAProduct = Math.ceilDiv(serials, products.size());
    parts = new LongArrayList(products);
    var seen = new LongLinkedOpenHashSet(products);
    for (int i = 0; i < parts.size(); i++) {
      linesOf(parts.getLong(i)).longStream().filter(seen::add).forEach(parts::add);
    }
  }

  public LongSet products() {
    return products;
  }

  /** The products, and all that is in them. */
  public LongList parts() {
    return parts;
  }

  public Stream<Lot> lotsOf(long part) {
    return IntStream.range(0, products.contains(part) ? serialsOfAProduct : LOTS_OF_A_PART)
        .mapToObj(number -> new Lot(part, number));
  }

  /** One lot for each line of the bill, which is {@link Lot#ANY} if none is recorded. */
  public List<Lot> contentsOf(Lot lot) {
    List<Lot> contents = new ArrayList<>();
    for (long line : linesOf(lot.part)) {
      long key = dice.bits(lot.part, line);
      boolean isTraced = lot.number != Lot.ANY && dice.unit(key, -1) < TRACED;
      contents.add(new Lot(line, isTraced ? dice.below(LOTS_OF_A_PART, key, lot.number) : Lot.ANY));
    }
    return contents;
  }

  /** Whether its maker has given notice of its first lot. */
  public boolean hasNotice(long part) {
    return dice.unit(part, 1) < RARE;
  }

  /** Empty if none is declared. */
  public String originOf(long part) {
    double draw = dice.unit(part, 2);
    String usual = ORIGINS.get(dice.below(ORIGINS.size(), part, 3));
    return draw < RARE ? RESTRICTED_ORIGIN : draw < 2 * RARE ? "" : usual;
  }

  /** Gives one peer's rows of a table, as lines of CSV. */
  public void write(int peer, Table table, Consumer<String> out) {
    if (table == Table.RESTRICTED) {
      out.accept(row(TOPIC, RESTRICTED_ORIGIN, "sanctions"));
      return;
    }
    parts.longStream().filter(part -> Parts.maker(part) == peer).forEach(p -> write(table, p, out));
  }

  private void write(Table table, long part, Consumer<String> out) {
    String name = Parts.name(part);
    if (table == Table.LOT_INPUT) {
      lotsOf(part).forEach(lot -> writeInputs(lot, out));
    } else if (table == Table.SHIPMENT && products.contains(part)) {
      lotsOf(part).forEach(lot -> out.accept(row(name, lot.name(), "Airways", "2026-12-01")));
    } else if (table == Table.NOTICE && hasNotice(part)) {
      String lot = new Lot(part, 0).name();
      out.accept(row("N-" + name, name, makerOf(part), lot, "recall", "2026-12-15"));
    } else if (table == Table.DECLARATION && !originOf(part).isEmpty()) {
      out.accept(row(name, makerOf(part), TOPIC, originOf(part), "2099-01-01", "COO"));
    }
  }

  private void writeInputs(Lot lot, Consumer<String> out) {
    for (Lot input : contentsOf(lot)) {
      if (input.number != Lot.ANY) {
        String part = Parts.name(input.part);
        out.accept(row(Parts.name(lot.part), lot.name(), part, makerOf(input.part), input.name()));
      }
    }
  }

  private LongList linesOf(long part) {
    var lines = new LongArrayList();
    world.graph().components(part, lines);
    world.graph().addSubstitutes(Parts.maker(part), lines);
    return lines;
  }

  private String makerOf(long part) {
    return world.peers().get(Parts.maker(part));
  }

  private static String row(String... fields) {
    return String.join(",", fields) + "\n";
  }
}
