package org.peerlog.engine.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.engine.collection.Chains;
import org.peerlog.engine.collection.RowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Row;

/**
 * The shape of a traced call. The peers evaluate each subgoal once, and say only which subgoal
 * tail-calls which, by opaque tags. Which seed gets which answer is then reachability, worked out
 * here in memory.
 *
 * <p>Seeds spread only into vertices that are fruitful, meaning that they lead to some answer. So
 * "which of these have any?" takes linear time, and a selective question stays cheap.
 */
final class CallGraph {
  private static final int VERTEX_BYTES = 200;
  private static final int LINK_BYTES = 12;

  private final Seeds seeds;
  private final boolean hasColumns;
  private final int level;
  private final Agenda agenda;
  private final MemoryAccount memory;
  private final Long2ObjectMap<Vertex> vertices = new Long2ObjectOpenHashMap<>();
  private final RowSet answers;
  private final Chains answersByVertex;

  /** Seeds on their way into vertices, as a stack of pairs. */
  private final List<Vertex> arrivingAt = new ArrayList<>();

  private final IntArrayList arriving = new IntArrayList();

  private static final class Vertex {
    final int number;
    boolean fruitful;

    /** Those that lead here, kept until this becomes fruitful. */
    final List<Vertex> parents = new ArrayList<>(0);

    final IntArrayList parentSeeds = new IntArrayList(0);

    final List<Vertex> fruitfulChildren = new ArrayList<>(0);
    final IntSet seeds = new IntOpenHashSet(0);

    Vertex(int number) {
      this.number = number;
    }
  }

  /** Hears which answers belong to which seeds. */
  interface Seeds {
    void answer(int seed, Row answer);
  }

  /**
   * @param hasColumns false if the call only asks whether there is an answer
   */
  CallGraph(TableContext context, int level, boolean hasColumns, Seeds seeds) {
    this.seeds = seeds;
    this.hasColumns = hasColumns;
    this.level = level;
    agenda = context.agenda;
    memory = context.memory;
    answers = new RowSet(memory);
    answersByVertex = new Chains(memory);
  }

  void seed(int seed, long childTag) {
    Vertex child = vertex(childTag);
    if (child.fruitful) {
      arrive(seed, child);
    } else {
      memory.reserve(LINK_BYTES);
      child.parentSeeds.add(seed);
    }
  }

  void edge(long parentTag, long childTag) {
    Vertex parent = vertex(parentTag);
    Vertex child = vertex(childTag);
    memory.reserve(LINK_BYTES);
    if (child.fruitful) {
      link(parent, child);
      bearFruit(parent);
    } else {
      child.parents.add(parent);
    }
  }

  void answer(long tag, Row answer) {
    Vertex vertex = vertex(tag);
    if (RowSet.isNew(answers.add(vertex.number, answer))) {
      answersByVertex.add(vertex.number);
      agenda.spend(vertex.seeds.size());
      vertex.seeds.forEach(seed -> seeds.answer(seed, answer));
      bearFruit(vertex);
    }
  }

  private Vertex vertex(long tag) {
    Vertex vertex = vertices.get(tag);
    if (vertex == null) {
      vertex = new Vertex(vertices.size());
      vertices.put(tag, vertex);
      memory.reserve(VERTEX_BYTES);
    }
    return vertex;
  }

  /**
   * Marks the vertex and all that lead to it. Each vertex is marked once, so this is linear in all.
   */
  private void bearFruit(Vertex first) {
    var marking = new ArrayDeque<Vertex>();
    marking.add(first);
    while (marking.poll() instanceof Vertex vertex) {
      if (!vertex.fruitful) {
        vertex.fruitful = true;
        vertex.parentSeeds.forEach(seed -> arrive(seed, vertex));
        vertex.parents.forEach(parent -> link(parent, vertex));
        marking.addAll(vertex.parents);
        vertex.parents.clear();
      }
    }
  }

  private void link(Vertex parent, Vertex child) {
    parent.fruitfulChildren.add(child);
    agenda.spend(parent.seeds.size());
    parent.seeds.forEach(seed -> arrive(seed, child));
  }

  private void arrive(int seed, Vertex vertex) {
    if (!hasColumns) {
      // There is only one possible answer, and the vertex leads to it.
      seeds.answer(seed, Row.EMPTY);
    } else if (!vertex.seeds.contains(seed)) {
      if (arriving.isEmpty()) {
        agenda.add(level, this::spread);
      }
      arriving.add(seed);
      arrivingAt.add(vertex);
    }
  }

  private void spread() {
    while (!arriving.isEmpty()) {
      int seed = arriving.popInt();
      Vertex vertex = arrivingAt.removeLast();
      agenda.spend(1);
      if (vertex.seeds.add(seed)) {
        memory.reserve(LINK_BYTES);
        for (int answer = answersByVertex.newest(vertex.number);
            answer != Chains.END;
            answer = answersByVertex.older(answer)) {
          agenda.spend(1);
          seeds.answer(seed, answers.row(answer));
        }
        for (Vertex child : vertex.fruitfulChildren) {
          arriving.add(seed);
          arrivingAt.add(child);
        }
      }
      if (!agenda.hasFuel() && !arriving.isEmpty()) {
        agenda.add(level, this::spread);
        return;
      }
    }
  }
}
