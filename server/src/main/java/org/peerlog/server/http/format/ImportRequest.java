package org.peerlog.server.http.format;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.bills.Edition;
import org.peerlog.supply.bills.Import;
import org.peerlog.supply.bills.Import.Part;
import org.peerlog.supply.bills.Import.Product;
import org.peerlog.supply.bills.Line;
import org.peerlog.supply.bills.Tables;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.feed.UnitNames;

/** Reads the body of an import. */
public final class ImportRequest {
  private static final String EXAMPLE =
      """
      {"products": [{"id": "DOOR", "parts": [{"id": "DOOR", "maker": "acme", \
      "bill": [["LATCH", "rivet-co", 2]]}]}]}\
      """;

  /** A part or a line, and its entries in the sets that a plan makes of them. */
  private static final int ELEMENT_BYTES = 176;

  /** A string, and its entry in {@link #names}. */
  private static final int NAME_BYTES = 88;

  private static final int UNIT_BYTES = 150;

  /** A line whose assembly may be still to come. */
  private record Row(String part, String supplier, BigDecimal quantity, @Nullable String unit) {}

  /** Each name is kept once, however often it comes. */
  private final Map<String, String> names = new HashMap<>();

  private final LongConsumer onProgress;
  private long elements;

  private ImportRequest(LongConsumer onProgress) {
    this.onProgress = onProgress;
  }

  /**
   * The body is not kept, so only the memory that the payer grants limits its size.
   *
   * @param onProgress hears how many parts and lines have arrived
   */
  public static Import read(InputStream body, Fuel.Payer payer, LongConsumer onProgress)
      throws IOException {
    JsonInput in = JsonInput.ofStream(body, EXAMPLE);
    try {
      return Fuel.paidBy(
          payer,
          () -> {
            try {
              return in.explaining(new ImportRequest(onProgress)::whole);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private Import whole(JsonInput in) throws IOException {
    if (in.nextInStream() != JsonToken.START_OBJECT) {
      throw in.mustBe("a JSON object");
    }
    List<Product> products = List.of();
    String parts = Tables.USUAL.parts();
    String links = Tables.USUAL.links();
    boolean force = false;
    boolean allowsRemovals = false;
    List<Check> skipped = List.of();
    boolean dryRun = false;
    for (String field = in.nextKey(); field != null; field = in.nextKey()) {
      switch (field) {
        case "products" -> products = list(in, this::product);
        case "part_relation" -> parts = name(in);
        case "link_relation" -> links = name(in);
        case "force" -> force = in.flag();
        case "allow_removals" -> allowsRemovals = in.flag();
        case "skip_check" -> skipped = list(in, this::check);
        case "dry_run" -> dryRun = in.flag();
        default -> throw in.unknownField();
      }
    }
    if (in.nextInStream() != null) {
      throw in.invalid("there is more after the body's object");
    }
    if (products.isEmpty()) {
      throw in.invalid("the body has no products");
    }
    return new Import(
        products, new Tables(parts, links), force, allowsRemovals, Set.copyOf(skipped), dryRun);
  }

  private Product product(JsonInput in) throws IOException {
    in.expect(JsonToken.START_OBJECT, "an object");
    String id = null;
    String name = null;
    List<Part> parts = List.of();
    List<String> excluded = List.of();
    String serial = null;
    long version = 1;
    Instant created = null;
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case "id" -> id = name(in);
        case "name" -> name = name(in);
        case "parts" -> parts = list(in, this::part);
        case "serial_number" -> serial = name(in);
        case "version" -> version = in.number(0, Long.MAX_VALUE);
        case "created" -> created = time(in);
        case "excluded" -> excluded = list(in, this::name);
        default -> throw in.unknownField();
      }
    }
    if (id == null || parts.stream().map(Part::id).noneMatch(id::equals)) {
      throw in.mustBe("a product whose id is among its parts");
    }
    var edition = new Edition(serial == null ? null : new Edition.Serial(serial, version), created);
    return new Product(id, name == null ? id : name, edition, parts, new HashSet<>(excluded));
  }

  private static Instant time(JsonInput in) throws IOException {
    try {
      return Instant.parse(in.text());
    } catch (DateTimeParseException _) {
      throw in.mustBe("a time like 2026-01-31T12:00:00Z");
    }
  }

  private Part part(JsonInput in) throws IOException {
    in.expect(JsonToken.START_OBJECT, "an object");
    String id = null;
    String maker = null;
    List<Row> rows = null;
    boolean isMakerAssumed = false;
    boolean isMakerUnknown = false;
    boolean isIncomplete = false;
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case "id" -> id = name(in);
        case "maker" -> maker = name(in);
        case "maker_assumed" -> isMakerAssumed = in.flag();
        case "maker_unknown" -> isMakerUnknown = in.flag();
        case "incomplete" -> isIncomplete = in.flag();
        case "bill" -> rows = list(in, this::row);
        default -> throw in.unknownField();
      }
    }
    if (id == null || maker == null) {
      throw in.mustBe("a part with an id and a maker");
    }
    if (rows == null) {
      return new Part(id, maker, null, Map.of(), isMakerAssumed, isMakerUnknown, isIncomplete);
    }
    List<Line> bill = new ArrayList<>();
    Map<Line, String> units = new HashMap<>();
    Fuel.spend(1, ELEMENT_BYTES);
    for (Row row : rows) {
      Fuel.spend(2, row.unit == null ? 0 : UNIT_BYTES);
      bill.add(new Line(id, row.part, row.supplier, row.quantity));
      if (row.unit != null) {
        units.put(bill.getLast(), row.unit);
      }
    }
    return new Part(id, maker, bill, units, isMakerAssumed, isMakerUnknown, isIncomplete);
  }

  private Check check(JsonInput in) throws IOException {
    try {
      return Check.named(name(in));
    } catch (IllegalArgumentException e) {
      throw in.invalid("skip_check: " + e.getMessage());
    }
  }

  private String name(JsonInput in) throws IOException {
    if (in.value() instanceof Text text && text.utf8().length > 0) {
      return kept(text.toString());
    }
    throw in.mustBe("text that is not empty");
  }

  private Row row(JsonInput in) throws IOException {
    in.expect(JsonToken.START_ARRAY, "an array");
    List<Value> values = new ArrayList<>();
    while (values.size() <= 4 && in.nextElement()) {
      values.add(in.value());
    }
    if ((values.size() == 3 || (values.size() == 4 && values.getLast() instanceof Text))
        && values.get(0) instanceof Text part
        && part.utf8().length > 0
        && values.get(1) instanceof Text supplier
        && supplier.utf8().length > 0
        && values.get(2) instanceof Numeric quantity) {
      String unit =
          values.size() == 3 ? null : kept(UnitNames.canonical(values.getLast().toString()));
      return new Row(
          kept(part.toString()), kept(supplier.toString()), quantity.toBigDecimal(), unit);
    }
    throw in.mustBe("a row of a part, a supplier, a quantity and perhaps a unit");
  }

  private String kept(String text) {
    String name = Identifiers.normalized(text);
    Fuel.spend(2, names.containsKey(name) ? 0 : NAME_BYTES + 2L * name.length());
    return names.computeIfAbsent(name, _ -> name);
  }

  private <T> List<T> list(JsonInput in, JsonInput.Shape<T> element) throws IOException {
    in.expect(JsonToken.START_ARRAY, "an array");
    List<T> all = new ArrayList<>();
    while (in.nextElement()) {
      Fuel.spend(4, ELEMENT_BYTES);
      onProgress.accept(++elements);
      all.add(element.read(in));
    }
    return all;
  }
}
