package org.peerlog.keelworks.graph;

import java.util.List;
import java.util.function.LongConsumer;

/**
 * The largest member's 10,000 products (fewer in a small graph). Each has two small components, and
 * every other one is built on one of eight large platforms: many seeds over one subgraph.
 */
final class ProductLine implements Wiring {
  static final int MAKER = 0;

  /** Every {@code every}-th product takes the next of the maker's first parts of a tier. */
  private record Option(int tier, int every, int choices) {}

  private final int size;
  private final List<Option> options;

  ProductLine(Members members) {
    size = Math.min(10_000, members.partsPerProgramme() / 20);
    options =
        List.of(
            new Option(1, 1, members.made(MAKER, 1)),
            new Option(2, 1, members.made(MAKER, 2)),
            new Option(7, 2, Math.min(8, members.made(MAKER, 7))));
  }

  @Override
  public void parts(int peer, int programme, LongConsumer out) {
    for (int product = 0; product < size && peer == MAKER && programme == 0; product++) {
      out.accept(Parts.of(MAKER, 0, Parts.PRODUCT, product));
    }
  }

  @Override
  public void components(long part, LongConsumer out) {
    if (Parts.kind(part) == Parts.PRODUCT) {
      int product = Parts.index(part);
      for (Option option : options) {
        if (product % option.every == 0) {
          out.accept(Parts.of(MAKER, 0, option.tier, product / option.every % option.choices));
        }
      }
    }
  }

  @Override
  public void users(long part, LongConsumer out) {
    if (Parts.maker(part) != MAKER || Parts.programme(part) != 0) {
      return;
    }
    for (Option option : options) {
      if (Parts.kind(part) == option.tier && Parts.index(part) < option.choices) {
        int step = option.every * option.choices;
        for (int product = Parts.index(part) * option.every; product < size; product += step) {
          out.accept(Parts.of(MAKER, 0, Parts.PRODUCT, product));
        }
      }
    }
  }
}
