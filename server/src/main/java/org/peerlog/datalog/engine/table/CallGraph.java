package org.peerlog.datalog.engine.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.collection.SparseBitSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SecretSeed;

/**
 * The shape of a traced call. The peers evaluate each subgoal once, and say only which subgoal
 * tail-calls which, by opaque tags. Which seed gets which answer is then reachability, worked out
 * here in memory.
 *
 * <p>Seeds spread only into vertices that are fruitful, meaning that they lead to some answer. So
 * "which of these have any?" takes linear time, and a selective question stays cheap.
 *
 * <p>Invariant: nothing is kept or queued for a pair of a seed and an edge, of which a hub has
 * hundreds of millions. A vertex waits once for its {@link Turn}, whatever it has to pass on, and
 * its seeds travel as sets of bits.
 */
final class CallGraph {
  private static final int VERTEX_BYTES = 160;
  private static final int LINK_BYTES = 12;

  private final Seeds seeds;
  private final IntConsumer failedSeeds;
  private final boolean hasColumns;
  private final int level;
  private final Agenda agenda;
  private final MemoryAccount memory;
  private final Long2ObjectMap<Vertex> vertices = new Long2ObjectOpenHashMap<>();
  private final RowSet answers;
  private final Chains answersByVertex;

  /** The vertices that have seeds to pass on. */
  private final ArrayDeque<Vertex> waiting = new ArrayDeque<>();

  private @Nullable Turn turn;
  private boolean isOnAgenda;

  private static final class Vertex {
    final int number;
    boolean fruitful;

    /** Whether it leads to a call that failed. */
    boolean hasFailed;

    /** Those that lead here. */
    final List<Vertex> parents = new ArrayList<>(0);

    final IntArrayList parentSeeds = new IntArrayList(0);

    final List<Vertex> fruitfulChildren = new ArrayList<>(0);

    /** Null until the first arrives. */
    @Nullable SparseBitSet seeds;

    /** Those of the seeds that have arrived since its last turn began. */
    @Nullable SparseBitSet newSeeds;

    // The children and answers that it had when its last turn began, which need only the new seeds.
    int oldChildren;
    int newestOldAnswer = Chains.END;

    boolean isWaiting;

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
   * @param failedSeeds hears of each seed that leads to a call that failed
   */
  CallGraph(
      Agenda agenda,
      MemoryAccount memory,
      int level,
      boolean hasColumns,
      Seeds seeds,
      IntConsumer failedSeeds) {
    this.seeds = seeds;
    this.failedSeeds = failedSeeds;
    this.hasColumns = hasColumns;
    this.level = level;
    this.agenda = agenda;
    this.memory = memory;
    answers = new RowSet(memory);
    answersByVertex = new Chains(memory);
  }

  void seed(int seed, long childTag) {
    Vertex child = vertex(childTag);
    if (keepsWayUp(child)) {
      memory.reserve(LINK_BYTES);
      child.parentSeeds.add(seed);
    }
    if (child.fruitful) {
      arrive(seed, child);
    }
    if (child.hasFailed) {
      failedSeeds.accept(seed);
    }
  }

  void edge(long parentTag, long childTag) {
    Vertex parent = vertex(parentTag);
    Vertex child = vertex(childTag);
    memory.reserve(LINK_BYTES);
    if (keepsWayUp(child)) {
      child.parents.add(parent);
    }
    if (child.fruitful) {
      link(parent, child);
      bearFruit(parent);
    }
    if (child.hasFailed) {
      fail(parent);
    }
  }

  void failed(long tag) {
    fail(vertex(tag));
  }

  /** Only below a wait need a failure be passed up. */
  private boolean keepsWayUp(Vertex vertex) {
    return !vertex.fruitful || level > 0;
  }

  /** Marks the vertex and all that lead to it, as {@link #bearFruit} does. */
  private void fail(Vertex first) {
    var marking = new ArrayDeque<Vertex>();
    marking.add(first);
    while (marking.poll() instanceof Vertex vertex) {
      if (!vertex.hasFailed) {
        vertex.hasFailed = true;
        vertex.parentSeeds.forEach(failedSeeds);
        marking.addAll(vertex.parents);
      }
    }
  }

  void answer(long tag, Row answer) {
    Vertex vertex = vertex(tag);
    if (RowSet.isNew(answers.add(vertex.number, answer))) {
      answersByVertex.add(vertex.number);
      awaitTurn(vertex);
      bearFruit(vertex);
    }
  }

  private Vertex vertex(long tag) {
    long key = SecretSeed.scramble(tag);
    Vertex vertex = vertices.get(key);
    if (vertex == null) {
      vertex = new Vertex(vertices.size());
      vertices.put(key, vertex);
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
      }
    }
  }

  private void link(Vertex parent, Vertex child) {
    parent.fruitfulChildren.add(child);
    awaitTurn(parent);
  }

  private void arrive(int seed, Vertex vertex) {
    if (hasColumns) {
      arrive(seed / Long.SIZE, 1L << seed, vertex);
    } else {
      // There is only one possible answer, and the vertex leads to it.
      seeds.answer(seed, Row.EMPTY);
    }
  }

  private void arrive(int word, long bits, Vertex vertex) {
    if (vertex.seeds == null) {
      vertex.seeds = new SparseBitSet(memory);
    }
    long added = vertex.seeds.add(word, bits);
    if (added != 0) {
      if (vertex.newSeeds == null) {
        vertex.newSeeds = new SparseBitSet(memory);
      }
      vertex.newSeeds.add(word, added);
      awaitTurn(vertex);
    }
  }

  private void awaitTurn(Vertex vertex) {
    if (vertex.seeds != null && !vertex.isWaiting) {
      vertex.isWaiting = true;
      waiting.add(vertex);
      if (!isOnAgenda) {
        isOnAgenda = true;
        agenda.add(level, this::spread);
      }
    }
  }

  private void spread() {
    do {
      if (turn == null || !turn.step()) {
        if (waiting.isEmpty()) {
          turn = null;
          isOnAgenda = false;
          return;
        }
        turn = new Turn(waiting.remove());
      }
    } while (agenda.hasFuel());
    agenda.add(level, this::spread);
  }

  /**
   * One vertex gives each of its answers and children the seeds that it lacks, the newest first.
   * What reaches the vertex meanwhile waits for its next turn.
   */
  private final class Turn {
    private final Vertex vertex;
    private final int oldChildren;
    private final int newestOldAnswer;
    private final SparseBitSet.Words newSeeds;
    private final SparseBitSet.Words allSeeds;
    private int answer;
    private int child;
    private int wordsGiven;

    Turn(Vertex vertex) {
      this.vertex = vertex;
      oldChildren = vertex.oldChildren;
      newestOldAnswer = vertex.newestOldAnswer;
      answer = answersByVertex.newest(vertex.number);
      child = vertex.fruitfulChildren.size() - 1;
      newSeeds = wordsOf(vertex.newSeeds);
      allSeeds = wordsOf(answer > newestOldAnswer || child >= oldChildren ? vertex.seeds : null);
      if (vertex.newSeeds != null) {
        vertex.newSeeds.release();
        vertex.newSeeds = null;
      }
      vertex.oldChildren = child + 1;
      vertex.newestOldAnswer = answer;
      vertex.isWaiting = false;
    }

    /** Gives one word of seeds to one answer or child. Returns false if none was left to give. */
    boolean step() {
      SparseBitSet.Words words = answer > newestOldAnswer ? allSeeds : newSeeds;
      if (answer != Chains.END && words.size() > 0) {
        int first = words.number(wordsGiven) * Long.SIZE;
        for (long bits = words.bits(wordsGiven); bits != 0; bits &= bits - 1) {
          agenda.spend(1);
          seeds.answer(first + Long.numberOfTrailingZeros(bits), answers.row(answer));
        }
        answer = wasLastOf(words) ? answersByVertex.older(answer) : answer;
        return true;
      }
      words = child >= oldChildren ? allSeeds : newSeeds;
      if (child >= 0 && words.size() > 0) {
        agenda.spend(1);
        arrive(
            words.number(wordsGiven), words.bits(wordsGiven), vertex.fruitfulChildren.get(child));
        child = wasLastOf(words) ? child - 1 : child;
        return true;
      }
      return false;
    }

    private boolean wasLastOf(SparseBitSet.Words words) {
      wordsGiven = (wordsGiven + 1) % words.size();
      return wordsGiven == 0;
    }

    private SparseBitSet.Words wordsOf(@Nullable SparseBitSet set) {
      return set == null ? SparseBitSet.Words.NONE : set.words();
    }
  }
}
