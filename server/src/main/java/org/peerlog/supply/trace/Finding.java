package org.peerlog.supply.trace;

import java.util.List;
import org.peerlog.datalog.value.Value;

/**
 * One thing that is wrong with a part, as it is read from the {@link FindingTable}.
 *
 * @param words the least of its edges' words, such as the spellings of one lot
 * @param isSettled false if it may only mean that a missing peer's rows have not come
 * @param sparesItsStart an audit finds no fault with its own product for leading only round a loop
 */
record Finding(int number, Key key, List<Value> words, boolean isSettled, boolean sparesItsStart) {
  /**
   * @param maker as the bills name it
   * @param rest whatever else tells the form's findings apart
   */
  record Key(Value part, Value maker, Value status, List<Value> rest) {}
}
