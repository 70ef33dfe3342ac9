package org.peerlog.supply.feed.csv;

import java.io.IOException;
import org.peerlog.datalog.value.Value;

/** Takes finished rows, each with the line that it came from. */
@FunctionalInterface
public interface RowSink {
  void accept(int line, Value[] row) throws IOException;
}
