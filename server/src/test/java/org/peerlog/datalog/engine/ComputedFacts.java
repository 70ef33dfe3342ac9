package org.peerlog.datalog.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Value;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Paperwork;
import org.peerlog.keelworks.Portfolios;
import org.peerlog.keelworks.Writes;
import org.peerlog.keelworks.graph.Parts;

/**
 * What an audit reads of one Keelworks peer, worked out from the graph when it is read. So a model
 * can have any number of facts. Of the writes it shows those to bills, since the others change no
 * call.
 *
 * @param version how many writes the peer has taken
 */
record ComputedFacts(Keelworks world, Writes writes, int peer, Program program, long version)
    implements Snapshot {
  static final LongAdder READS = new LongAdder();

  /** A part of every peer, whose bill lists that peer's products. */
  private static final Value CATALOGUE = Value.of("catalogue");

  /** The walk of that member's portfolio, as one plain audit. */
  static Question portfolio(Peer member) {
    String text =
        "?- source@%s(catalogue, Part, Maker), status@Maker(Part, Status)."
            .formatted(member.name());
    Query query = Query.parse(text, Program.parse(""), false);
    return new Question(member, "night", false, query, Map.of(), Dates.TODAY, Duration.ofHours(1));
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
    return otherVersion == version;
  }

  @Override
  public Page read(Index index, Value[] key) {
    if (index.relation().equals("product")) {
      return Page.EMPTY;
    }
    if (key.length == 0) {
      return scan(index, 0, new long[0], 0);
    }
    List<Value> cells = new ArrayList<>();
    READS.increment();
    if (!key[0].equals(CATALOGUE)) {
      addFacts(index.relation(), Parts.named(key[0].toString()), cells);
    } else if (index.relation().equals("bom")) {
      for (long product : Portfolios.productsOf(world, peer)) {
        cells.addAll(List.of(CATALOGUE, nameOf(product), makerOf(product)));
      }
    }
    return new Page(cells.toArray(Value.NONE), cells.size() / index.columns().size(), null);
  }

  @Override
  public List<Value> leadsWrittenSince(Index index, long earlier) {
    return LongStream.range(earlier, version)
        .mapToObj(number -> writes.write(peer, number).add())
        .flatMap(List::stream)
        .filter(fact -> fact.relation().name().equalsIgnoreCase(index.relation()))
        .<Value>map(fact -> Value.of(fact.values().getFirst().toString()))
        .toList();
  }

  /** Like a store, it gives the parts in an order that has nothing to do with the graph. */
  private Page scan(Index index, int programme, long[] parts, int from) {
    if (from == parts.length) {
      if (programme == world.scale().programmes()) {
        return Page.EMPTY;
      }
      var made = new LongArrayList();
      world.graph().parts(peer, programme, made::add);
      made.unstableSort((a, b) -> Long.compare(a * 0x9e3779b97f4a7c15L, b * 0x9e3779b97f4a7c15L));
      return scan(index, programme + 1, made.toLongArray(), 0);
    }
    List<Value> cells = new ArrayList<>();
    int to = Math.min(parts.length, from + 256);
    for (int i = from; i < to; i++) {
      addFacts(index.relation(), parts[i], cells);
    }
    int rows = cells.size() / index.columns().size();
    return new Page(cells.toArray(Value.NONE), rows, () -> scan(index, programme, parts, to));
  }

  private void addFacts(String relation, long part, List<Value> cells) {
    Value name = nameOf(part);
    Paperwork papers = world.paperwork();
    switch (relation) {
      case "part" -> cells.add(name);
      case "bom", "routing" -> {
        for (long each : billOf(part)) {
          boolean isRouted = world.practice(peer).routing() && Parts.maker(each) == peer;
          if (isRouted == relation.equals("routing")) {
            cells.addAll(List.of(name, nameOf(each), makerOf(each)).subList(0, isRouted ? 2 : 3));
          }
        }
      }
      case "substitute" -> {
        long other = world.graph().substitute(peer, part);
        if (other != Parts.NONE) {
          cells.addAll(List.of(name, nameOf(other), makerOf(other)));
        }
      }
      case "certificate" -> {
        if (papers.standard(part) instanceof String standard) {
          cells.addAll(List.of(name, Value.of(standard), Value.of(papers.expires(part))));
        }
      }
      case "approval" -> {
        if (papers.standard(part) != null) {
          cells.addAll(List.of(name, Value.of(papers.expires(part))));
        }
      }
      case "waiver" -> {
        if (papers.waiverExpires(part) != Paperwork.ABSENT) {
          cells.addAll(List.of(name, Value.of(papers.waiverExpires(part))));
        }
      }
      default -> throw new IllegalArgumentException("no audit reads " + relation);
    }
  }

  LongArrayList billOf(long part) {
    var bill = new LongArrayList();
    world.graph().components(part, bill);
    if (writes.of(part) instanceof Writes.Amendment made && writes.inForce(made, version)) {
      if (made.change() == Writes.Change.ADD_COMPONENT) {
        bill.add(made.component());
      } else if (made.change() == Writes.Change.REMOVE_COMPONENT) {
        bill.rem(made.component());
      }
    }
    return bill;
  }

  private static Value nameOf(long part) {
    return Value.of(Parts.name(part));
  }

  private Value makerOf(long part) {
    return Value.of(world.peers().get(Parts.maker(part)));
  }
}
