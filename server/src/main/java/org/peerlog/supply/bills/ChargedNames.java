package org.peerlog.supply.bills;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.peerlog.datalog.memory.Fuel;

/**
 * A set of names that charges the request for each. It is for names that are read from the store:
 * those of the request were paid for as they arrived.
 */
final class ChargedNames extends AbstractSet<String> {
  /** An entry, a string, and a place in a queue. */
  private static final int NAME_BYTES = 112;

  private final Set<String> names = new LinkedHashSet<>();

  @CanIgnoreReturnValue
  @Override
  public boolean add(String name) {
    Fuel.spend(1, names.contains(name) ? 0 : NAME_BYTES + 2L * name.length());
    return names.add(name);
  }

  @Override
  public boolean contains(Object name) {
    return names.contains(name);
  }

  @CanIgnoreReturnValue
  @Override
  public boolean remove(Object name) {
    return names.remove(name);
  }

  @Override
  public Iterator<String> iterator() {
    return names.iterator();
  }

  @Override
  public int size() {
    return names.size();
  }
}
