package org.peerlog.datalog.language.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * A graph's strongly connected components. Kosaraju's algorithm, without recursion, since a chain
 * may be longer than the stack is deep.
 */
public final class StrongComponents<T> {
  private record Visit<T>(T node, Iterator<T> successors) {}

  private final List<T> finishOrder = new ArrayList<>();
  private final Map<T, List<T>> predecessors = new HashMap<>();

  /** Maps each node to one that stands for its component. */
  private final Map<T, T> components = new HashMap<>();

  /** Of the roots, and all that they lead to. */
  public StrongComponents(Collection<T> roots, Function<T, Collection<T>> successors) {
    search(roots, successors);
    Deque<T> open = new ArrayDeque<>();
    for (T root : finishOrder.reversed()) {
      open.push(root);
      while (!open.isEmpty()) {
        T node = open.pop();
        if (components.putIfAbsent(node, root) == null) {
          open.addAll(predecessors.getOrDefault(node, List.of()));
        }
      }
    }
  }

  private void search(Collection<T> roots, Function<T, Collection<T>> successors) {
    Set<T> entered = new HashSet<>();
    Deque<Visit<T>> path = new ArrayDeque<>();
    for (T root : roots) {
      if (entered.add(root)) {
        path.push(new Visit<>(root, successors.apply(root).iterator()));
      }
      while (!path.isEmpty()) {
        Visit<T> visit = path.element();
        if (!visit.successors.hasNext()) {
          finishOrder.add(path.pop().node);
          continue;
        }
        T next = visit.successors.next();
        predecessors.computeIfAbsent(next, _ -> new ArrayList<>()).add(visit.node);
        if (entered.add(next)) {
          path.push(new Visit<>(next, successors.apply(next).iterator()));
        }
      }
    }
  }

  /** Each node follows those that it leads to, cycles aside. */
  List<T> finishOrder() {
    return finishOrder;
  }

  /** Whether each of the two leads to the other. */
  public boolean areTogether(T one, T other) {
    return components.getOrDefault(one, one).equals(components.get(other));
  }
}
