package org.peerlog.store;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.peerlog.value.Value;

/** One change that an owner asks for. Each becomes one version, or is refused whole. */
public sealed interface Write {
  /** Replaces the whole program. */
  record Rules(String source) implements Write {}

  /** Rows by relation. Removals come first. */
  record Facts(
      Map<String, List<Value[]>> remove, Map<String, List<Value[]>> add, OptionalLong ifVersion)
      implements Write {
    public long rows() {
      long rows = 0;
      for (List<Value[]> some : remove.values()) {
        rows += some.size();
      }
      for (List<Value[]> some : add.values()) {
        rows += some.size();
      }
      return rows;
    }
  }
}
