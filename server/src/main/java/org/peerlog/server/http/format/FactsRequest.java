package org.peerlog.server.http.format;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/** Reads the body of a change of facts. The store checks the rows against their declarations. */
public final class FactsRequest {
  private static final String EXAMPLE =
      "{\"remove\": {\"bom\": [[\"a\", \"b\", \"acme\"]]}, \"add\": {}, \"if_version\": 7}";

  private FactsRequest() {}

  public static Write.Facts read(byte[] body) {
    return JsonInput.read(body, EXAMPLE, FactsRequest::read);
  }

  private static Write.Facts read(JsonInput in) throws IOException {
    Map<String, List<Value[]>> remove = Map.of();
    Map<String, List<Value[]>> add = Map.of();
    OptionalLong ifVersion = OptionalLong.empty();
    // A client that has failed to read the version sends null, which must not pass for no
    // condition.
    for (String field = in.nextKey(); field != null; field = in.nextKey()) {
      switch (field) {
        case "remove" -> remove = relations(in);
        case "add" -> add = relations(in);
        case "if_version" -> ifVersion = OptionalLong.of(in.number(0, Long.MAX_VALUE));
        default -> throw in.unknownField();
      }
    }
    return new Write.Facts(remove, add, ifVersion);
  }

  private static Map<String, List<Value[]>> relations(JsonInput in) throws IOException {
    if (in.isNull()) {
      return Map.of();
    }
    in.expect(JsonToken.START_OBJECT, "an object of rows by relation");
    var relations = new LinkedHashMap<String, List<Value[]>>();
    for (String name = in.nextKey(); name != null; name = in.nextKey()) {
      in.expect(JsonToken.START_ARRAY, "an array of rows");
      var rows = new ArrayList<Value[]>();
      while (in.nextElement()) {
        rows.add(in.row());
      }
      relations.put(name, rows);
    }
    return relations;
  }
}
