package org.peerlog.http.format;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.bills.Import;
import org.peerlog.bills.Import.Part;
import org.peerlog.bills.Import.Product;
import org.peerlog.bills.Line;
import org.peerlog.bills.Tables;
import org.peerlog.client.Check;
import org.peerlog.feed.UnitNames;
import org.peerlog.memory.Fuel;
import org.peerlog.value.Numeric;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/** Reads the body of an import. */
public final class ImportRequest {
  private static final String EXAMPLE =
      """
      {"products": [{"id": "DOOR", "parts": [{"id": "DOOR", "maker": "acme", \
      "bill": [["LATCH", "rivet-co", 2]]}]}]}\
      """;

  /** A part or a line, and its entries in the sets that a plan makes of them. */
  private static final int ELEMENT_BYTES = 300;

  private ImportRequest() {}

  public static Import read(byte[] body) {
    return JsonInput.read(body, EXAMPLE, ImportRequest::read);
  }

  private static Import read(JsonInput in) throws IOException {
    List<Product> products = List.of();
    String parts = Tables.USUAL.parts();
    String links = Tables.USUAL.links();
    boolean force = false;
    List<Check> skipped = List.of();
    boolean dryRun = false;
    for (String field = in.nextKey(); field != null; field = in.nextKey()) {
      switch (field) {
        case "products" -> products = list(in, ImportRequest::product);
        case "part_relation" -> parts = name(in);
        case "link_relation" -> links = name(in);
        case "force" -> force = in.flag();
        case "skip_check" -> skipped = list(in, ImportRequest::check);
        case "dry_run" -> dryRun = in.flag();
        default -> throw in.unknownField();
      }
    }
    if (products.isEmpty()) {
      throw in.invalid("the body has no products");
    }
    return new Import(products, new Tables(parts, links), force, Set.copyOf(skipped), dryRun);
  }

  private static Product product(JsonInput in) throws IOException {
    in.expect(JsonToken.START_OBJECT, "an object");
    String id = null;
    String name = null;
    List<Part> parts = List.of();
    List<String> excluded = List.of();
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case "id" -> id = name(in);
        case "name" -> name = name(in);
        case "parts" -> parts = list(in, ImportRequest::part);
        case "excluded" -> excluded = list(in, ImportRequest::name);
        default -> throw in.unknownField();
      }
    }
    if (id == null || parts.stream().map(Part::id).noneMatch(id::equals)) {
      throw in.mustBe("a product whose id is among its parts");
    }
    return new Product(id, name == null ? id : name, parts, Set.copyOf(excluded));
  }

  private static Part part(JsonInput in) throws IOException {
    in.expect(JsonToken.START_OBJECT, "an object");
    String id = null;
    String maker = null;
    List<Value[]> rows = null;
    boolean isMakerAssumed = false;
    boolean isIncomplete = false;
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case "id" -> id = name(in);
        case "maker" -> maker = name(in);
        case "maker_assumed" -> isMakerAssumed = in.flag();
        case "incomplete" -> isIncomplete = in.flag();
        case "bill" -> rows = list(in, JsonInput::row);
        default -> throw in.unknownField();
      }
    }
    if (id == null || maker == null) {
      throw in.mustBe("a part with an id and a maker");
    }
    if (rows == null) {
      return new Part(id, maker, null, Map.of(), isMakerAssumed, isIncomplete);
    }
    List<Line> bill = new ArrayList<>();
    Map<Line, String> units = new HashMap<>();
    for (Value[] row : rows) {
      if (!((row.length == 3 || (row.length == 4 && row[3] instanceof Text))
          && row[0] instanceof Text part
          && row[1] instanceof Text supplier
          && row[2] instanceof Numeric quantity)) {
        throw in.mustBe(
            "a part whose bill has rows of a part, a supplier, a quantity and perhaps a unit");
      }
      bill.add(new Line(id, part.toString(), supplier.toString(), quantity.toBigDecimal()));
      String unit = row.length == 4 ? UnitNames.canonical(row[3].toString()) : "";
      if (!unit.isEmpty()) {
        units.put(bill.getLast(), unit);
      }
    }
    return new Part(id, maker, bill, units, isMakerAssumed, isIncomplete);
  }

  private static Check check(JsonInput in) throws IOException {
    try {
      return Check.named(name(in));
    } catch (IllegalArgumentException e) {
      throw in.invalid("skip_check: " + e.getMessage());
    }
  }

  private static String name(JsonInput in) throws IOException {
    if (in.value() instanceof Text text && text.utf8().length > 0) {
      return text.toString();
    }
    throw in.mustBe("text that is not empty");
  }

  private static <T> List<T> list(JsonInput in, JsonInput.Shape<T> element) throws IOException {
    in.expect(JsonToken.START_ARRAY, "an array");
    List<T> all = new ArrayList<>();
    while (in.nextElement()) {
      Fuel.spend(4, ELEMENT_BYTES);
      all.add(element.read(in));
    }
    return all;
  }
}
