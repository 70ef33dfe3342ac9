package org.peerlog.server.http.format;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.entry.RowCheck;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;

/**
 * Reads the body of a load, of any length, into its {@link Staging}. An object begins a section, an
 * array is a row, and a number is the next row's line in the section's source.
 *
 * <p>Invariant: only a body that says that it has ended is whole. A sender that fails may close its
 * stream in good order, and a replacement that lacks its end would remove facts.
 */
public final class LoadLines {
  private static final String EXAMPLE =
      "{\"relation\": \"part\", \"mode\": \"replace\"} [\"K-1\"] [\"K-2\"] {\"end\": true}";

  private static final int MOST_FIELDS = 64;

  private final JsonInput in;
  private final Staging staging;
  private String source = "";
  private int width = -1;

  /** Of the row that is read next, or that was refused; 0 while a section's header is read. */
  private long line;

  /** Never closes the stream. */
  public LoadLines(InputStream body, Staging staging) throws IOException {
    this.in = JsonInput.ofStream(body, EXAMPLE);
    this.staging = staging;
  }

  /**
   * Reads one item, and says whether more follow.
   *
   * @throws InvalidException if it is wrong; see {@link #place}
   */
  public boolean readNext() throws IOException {
    return in.explaining(_ -> readItem());
  }

  /** The {@code source} and {@code line} that have been reached, as far as they are known. */
  public ObjectNode place() {
    ObjectNode place = JsonNodeFactory.instance.objectNode();
    if (!source.isEmpty()) {
      place.put("source", source);
    }
    return line == 0 ? place : place.put("line", line);
  }

  private boolean readItem() throws IOException {
    JsonToken token = in.nextInStream();
    if (token == null) {
      line = 0;
      throw in.invalid("the body stops without {\"end\": true}, so it may have been cut short");
    }
    if (token == JsonToken.START_OBJECT) {
      return readObject();
    }
    if (width < 0) {
      throw in.invalid("the body must start with a section");
    }
    if (token.isNumeric()) {
      line = in.number(1, Origin.LAST_LINE);
    } else {
      staging.add(in.row(width), line);
      line = Math.min(line + 1, Origin.LAST_LINE);
    }
    return true;
  }

  private boolean readObject() throws IOException {
    source = "";
    line = 0;
    String relation = null;
    Section.Mode mode = null;
    Map<String, Value> where = Map.of();
    Map<String, String> options = Map.of();
    boolean isEnd = false;
    for (String field = in.nextKey(); field != null; field = in.nextKey()) {
      switch (field) {
        case "relation" -> relation = in.text();
        case "mode" -> mode = mode();
        case "where" -> where = fields(JsonInput::value);
        case "source" -> source = in.text();
        case "options" -> options = fields(JsonInput::text);
        case "end" -> isEnd = in.flag();
        default -> throw in.unknownField();
      }
    }
    if (isEnd && relation == null && in.nextInStream() == null) {
      return false;
    }
    if (isEnd || relation == null || mode == null) {
      throw in.invalid("a section needs a relation and a mode, and nothing may follow the end");
    }
    staging.begin(new Section(relation, mode, where, source, options));
    width = RowCheck.of(staging.program(), relation).declaration().columns().size();
    line = 1;
    return true;
  }

  private Section.Mode mode() throws IOException {
    return switch (in.text()) {
      case "add" -> Section.Mode.ADD;
      case "remove" -> Section.Mode.REMOVE;
      case "replace" -> Section.Mode.REPLACE;
      default -> throw in.mustBe("add, remove or replace");
    };
  }

  private <T> Map<String, T> fields(JsonInput.Shape<T> shape) throws IOException {
    in.expect(JsonToken.START_OBJECT, "an object");
    Map<String, T> fields = new LinkedHashMap<>();
    for (String name = in.nextKey(); name != null; name = in.nextKey()) {
      if (fields.size() == MOST_FIELDS) {
        throw in.invalid("a section's object may have %d fields".formatted(MOST_FIELDS));
      }
      fields.put(name, shape.read(in));
    }
    return fields;
  }
}
