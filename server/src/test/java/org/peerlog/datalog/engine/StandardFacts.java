package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Value;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Paperwork;
import org.peerlog.keelworks.Portfolios;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.SupplyGraph;

/**
 * What a portfolio reads of one Keelworks peer under the standard rules, worked out from the graph
 * when it is read. It takes no writes.
 */
record StandardFacts(Keelworks world, int peer, Program program) implements Snapshot {
  private static final Set<String> FILLED = Set.of("part", "bom", "raw", "certificate", "product");
  private static final Date ALWAYS = Dates.of("0001-01-01");

  @Override
  public long version() {
    return 1;
  }

  @Override
  public long epoch() {
    return 1;
  }

  @Override
  public long generation() {
    return peer;
  }

  @Override
  public Program currentProgram() {
    return program;
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return true;
  }

  @Override
  public boolean isEmpty(Index index) {
    return !FILLED.contains(index.relation());
  }

  @Override
  public boolean hasFacts(Index index) {
    return !isEmpty(index);
  }

  @Override
  public Page read(Index index, Value[] key) {
    List<Value> cells = new ArrayList<>();
    for (Value[] fact : isEmpty(index) ? List.<Value[]>of() : factsOf(index, key)) {
      boolean matches = true;
      for (int i = 0; i < key.length; i++) {
        matches &= fact[index.columns().get(i)].equals(key[i]);
      }
      if (matches) {
        cells.addAll(List.of(fact));
      }
    }
    return new Page(cells.toArray(Value.NONE), cells.size() / index.columns().size(), null);
  }

  private List<Value[]> factsOf(Index index, Value[] key) {
    if (index.relation().equals("product")) {
      return Portfolios.productsOf(world, peer)
          .longStream()
          .mapToObj(product -> new Value[] {Value.of(Parts.name(product))})
          .toList();
    }
    if (index.columns().getFirst() != 0) {
      return List.of(); // It asks which parts are bought from non-members, and none is.
    }
    Value name = key[0];
    long part = Parts.named(name.toString());
    List<Value[]> facts = new ArrayList<>();
    switch (index.relation()) {
      case "bom" -> {
        for (long each : billOf(world, part)) {
          Value maker = Value.of(world.peers().get(Parts.maker(each)));
          facts.add(new Value[] {name, Value.of(Parts.name(each)), maker, Value.of(1)});
        }
      }
      case "certificate" -> {
        if (world.paperwork().standard(part) instanceof String standard) {
          Date until = requireNonNull(Date.parse(Paperwork.iso(world.paperwork().expires(part))));
          facts.add(new Value[] {name, Value.of(standard), until, ALWAYS});
        }
      }
      default -> {
        if (index.relation().equals("part")
            || SupplyGraph.isScrap(part)
            || billOf(world, part).isEmpty()) {
          facts.add(new Value[] {name});
        }
      }
    }
    return facts;
  }

  static LongArrayList billOf(Keelworks world, long part) {
    var bill = new LongArrayList();
    world.graph().components(part, bill);
    world.graph().addSubstitutes(Parts.maker(part), bill);
    return bill;
  }
}
