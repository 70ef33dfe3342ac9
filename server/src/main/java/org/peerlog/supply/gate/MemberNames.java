package org.peerlog.supply.gate;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.Spelling;

/** Finds the member that a name stands for, however it is spelt. */
final class MemberNames {
  private final LoadRequest request;
  private final Map<String, Value> bySkeleton = new HashMap<>();

  MemberNames(LoadRequest request) {
    this.request = request;
  }

  @Nullable Value like(Value name) {
    if (request.isMember(name)) {
      return name;
    }
    if (bySkeleton.isEmpty()) {
      request.members().forEach(each -> bySkeleton.put(Spelling.skeleton(each.toString()), each));
    }
    return bySkeleton.get(Spelling.skeleton(name.toString()));
  }
}
