package org.peerlog.datalog.release;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;

/** The numbers, flags and names in a decoded frame, by their paths. Of a list, only the start. */
final class Fields {
  final Map<String, String> byPath = new TreeMap<>();

  void add(String path, @Nullable Object value) {
    if (value instanceof Number
        || value instanceof Boolean
        || value instanceof Enum
        || value instanceof String
        || value instanceof Value) {
      byPath.put(path, value.toString().replaceAll("[^!-~]", "_"));
    } else if (value instanceof List<?> list) {
      add(path + ".size", list.size());
      list.stream().limit(1).forEach(first -> add(path + ".0", first));
    } else if (value instanceof Record) {
      for (RecordComponent part : value.getClass().getRecordComponents()) {
        try {
          part.getAccessor().setAccessible(true);
          add(path + "." + part.getName(), part.getAccessor().invoke(value));
        } catch (ReflectiveOperationException e) {
          throw new LinkageError(path, e);
        }
      }
    }
  }
}
