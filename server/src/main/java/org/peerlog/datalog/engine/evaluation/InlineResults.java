package org.peerlog.datalog.engine.evaluation;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.value.Value;

/**
 * What one query has learned about the costly inline calls at one peer, so that it pays for each
 * only once. Cheap calls are not kept, since it costs less to work them out again. Nor are those
 * that were never repeated, once the query holds much memory.
 */
final class InlineResults {
  private static final int RESULT_BYTES = 208;
  private static final int VALUE_BYTES = 32;

  /** A result has at least so many others' time in which to be asked for again. */
  private static final int LEAST_UNREPEATED = 64;

  /** After so many calls of one plan, it is cheaper to leave the rest to the tables unlisted. */
  private static final int MOST_ABANDONED = 1024;

  private final MemoryAccount memory;
  private final Map<Call, Result> answers = new HashMap<>();

  /** The calls whose results have not been asked for again, oldest first. */
  private final SequencedSet<Call> unrepeated = new LinkedHashSet<>();

  private final Map<Plan, Set<Call>> abandoned = new HashMap<>();
  private long bytes;

  private record Call(Plan plan, List<Value> binding) {
    Call(Plan plan, Value[] frame) {
      this(
          plan,
          List.of(
              Arrays.copyOfRange(
                  frame, Plan.BINDING_SLOT, Plan.BINDING_SLOT + plan.bindingWidth())));
    }
  }

  private record Result(Page answers, @Nullable IntList lookups, Days days, long bytes) {}

  InlineResults(MemoryAccount memory) {
    this.memory = memory;
  }

  /** The usage then rests on all that the answers do. */
  @Nullable Page get(Plan plan, Value[] frame, Usage usage) {
    var call = new Call(plan, frame);
    if (!(answers.get(call) instanceof Result result)) {
      return null;
    }
    unrepeated.remove(call);
    if (result.lookups == null) {
      usage.isRepeatable = false;
    } else {
      result.lookups.forEach(usage::dependOn);
    }
    usage.days = usage.days.and(result.days);
    return result.answers;
  }

  /**
   * @param lookups at least those that the answers rest on; null if they are not known
   * @param days at most those on which they hold, if the lookups are known
   */
  void put(Plan plan, Value[] frame, Page found, @Nullable IntList lookups, Days days) {
    var call = new Call(plan, frame);
    List<Value> cells = Arrays.asList(found.cells()).subList(0, found.rows() * plan.answerWidth());
    long lookupBytes = lookups == null ? 0 : (long) Integer.BYTES * lookups.size();
    long size = RESULT_BYTES + bytesOf(call.binding) + bytesOf(cells) + lookupBytes;
    while (unrepeated.size() > LEAST_UNREPEATED && memory.shouldSpill()) {
      long freed = requireNonNull(answers.remove(unrepeated.removeFirst())).bytes;
      memory.release(freed);
      bytes -= freed;
    }
    reserve(size);
    answers.put(call, new Result(found, lookups, days, size));
    unrepeated.add(call);
  }

  /** Whether that call could not be finished inline, or too many others of its plan. */
  boolean wasAbandoned(Plan plan, Value[] frame) {
    return abandoned.get(plan) instanceof Set<Call> calls
        && (calls.size() >= MOST_ABANDONED || calls.contains(new Call(plan, frame)));
  }

  void abandon(Plan plan, Value[] frame) {
    var call = new Call(plan, frame);
    reserve(RESULT_BYTES + bytesOf(call.binding));
    abandoned.computeIfAbsent(plan, _ -> new HashSet<>()).add(call);
  }

  long bytes() {
    return bytes;
  }

  private void reserve(long more) {
    memory.reserve(more);
    bytes += more;
  }

  private static long bytesOf(List<Value> values) {
    return values.stream().mapToLong(value -> VALUE_BYTES + value.mostEncodedBytes()).sum();
  }
}
