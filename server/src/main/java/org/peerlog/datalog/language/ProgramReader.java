package org.peerlog.datalog.language;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.check.Kinds;
import org.peerlog.datalog.language.check.RowSizes;
import org.peerlog.datalog.language.check.Safety;
import org.peerlog.datalog.language.check.Stratification;
import org.peerlog.datalog.language.check.Use;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.language.error.Spelling;
import org.peerlog.datalog.language.grammar.DatalogLexer;
import org.peerlog.datalog.language.grammar.DatalogParser.CallModeContext;
import org.peerlog.datalog.language.grammar.DatalogParser.ColumnContext;
import org.peerlog.datalog.language.grammar.DatalogParser.ColumnNameContext;
import org.peerlog.datalog.language.grammar.DatalogParser.DeclarationContext;
import org.peerlog.datalog.language.grammar.DatalogParser.ExportContext;
import org.peerlog.datalog.language.grammar.DatalogParser.IndexContext;
import org.peerlog.datalog.language.grammar.DatalogParser.NameContext;
import org.peerlog.datalog.language.grammar.DatalogParser.PeerNameContext;
import org.peerlog.datalog.language.grammar.DatalogParser.StatementContext;
import org.peerlog.datalog.language.parser.ClauseReader;
import org.peerlog.datalog.language.parser.StatementParser;
import org.peerlog.datalog.language.parser.Strictness;
import org.peerlog.datalog.language.parser.Tokens;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Names;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/**
 * Reads a peer's program. Statements may come in any order, so whatever refers to a relation is
 * resolved only once the whole text has been read.
 */
final class ProgramReader {

  private static final long SET_ENTRY_BYTES = 48;

  private record Name(String text, Span span) {
    Name(ParserRuleContext context) {
      this(Tokens.name(context), Tokens.span(context));
    }
  }

  private final Map<String, Draft> drafts = new LinkedHashMap<>();
  private final List<Runnable> references = new ArrayList<>();

  /** These are resolved first, since whether a rule is safe depends on them. */
  private final List<Runnable> modes = new ArrayList<>();

  private int merged;

  private final Strictness strictness;

  private ProgramReader(Strictness strictness) {
    this.strictness = strictness;
  }

  static Program read(String source, Strictness strictness) {
    var reader = new ProgramReader(strictness);
    StatementParser.read(source, strictness, reader::statement);
    reader.modes.forEach(Runnable::run);
    reader.references.forEach(Runnable::run);
    List<Index> indexes = new ArrayList<>();
    List<Relation> relations = new ArrayList<>();
    reader.drafts.values().forEach(draft -> relations.add(draft.finish(indexes)));
    var kinds = new Kinds();
    Stratification.check(relations).forEach(kinds::add);
    return new Program(source, relations, indexes, kinds);
  }

  private void statement(StatementContext statement) {
    if (statement.clause() != null) {
      rule(ClauseReader.rule(statement.clause(), null));
    } else if (statement.declaration() != null) {
      declaration(statement.declaration());
    } else if (statement.index() != null) {
      index(statement.index());
    } else if (statement.callMode() != null) {
      mode(statement.callMode());
    } else if (statement.export() != null) {
      export(statement.export());
    } else {
      throw new InvalidException(
          "misplaced",
          Tokens.span(statement),
          "a peer's rules can't hold a query",
          "remove it, and ask it once the rules are installed");
    }
  }

  private void rule(Rule written) {
    Literal.Atom head = written.head();
    if (strictness == Strictness.NEW_TEXT) {
      RowSizes.check(written);
    }
    Draft draft = define(new Name(head.relation(), head.span()), head.arguments().size());
    references.add(
        () -> {
          Rule rule = new BuiltInTests(drafts::containsKey, strictness).resolve(written);
          draft.rules.add(rule);
          Safety.check(rule, draft.modes(), this::modesOf);
          Use.in(rule.body()).forEach(use -> resolve(use.atom()));
        });
  }

  /** An unknown relation or a wrong arity is reported when the atom is resolved. */
  private Modes modesOf(Literal.Atom atom) {
    Draft draft = drafts.get(atom.relation());
    return draft == null || draft.arity != atom.arguments().size() ? Modes.ANY : draft.modes();
  }

  private void mode(CallModeContext context) {
    var name = new Name(context.name());
    List<Boolean> isRequired =
        context.marks.stream().map(mark -> mark.getType() == DatalogLexer.PLUS).toList();
    modes.add(() -> mode(name, isRequired));
  }

  private void mode(Name name, List<Boolean> isRequired) {
    Draft draft = resolve(name);
    Draft.checkArity(draft.name, draft.arity, isRequired.size(), name.span());
    long mode = 0;
    for (int column = 0; column < draft.arity; column++) {
      mode |= isRequired.get(column) ? 1L << column : 0;
    }
    draft.required.add(mode);
    if (draft.required.size() > LanguageLimits.MODES) {
      throw LanguageLimits.exceeded(
          name.span(), LanguageLimits.MODES, "modes of one relation", "remove some");
    }
  }

  private void declaration(DeclarationContext context) {
    var name = new Name(context.name());
    List<ColumnContext> written = context.column();
    if (written.size() > LanguageLimits.COLUMNS) {
      throw LanguageLimits.exceeded(
          name.span(), LanguageLimits.COLUMNS, "columns", "split the relation");
    }
    Map<String, Column> columns = new LinkedHashMap<>();
    boolean needsDefault = false;
    for (ColumnContext column : written) {
      var title = new Name(column.columnName());
      Type type = type(column.name());
      Value byDefault = column.term() == null ? null : ClauseReader.byDefault(column.term(), type);
      if (needsDefault && byDefault == null) {
        throw new InvalidException(
            "bad_default",
            title.span(),
            "`%s` has no default, but a column before it has one".formatted(title.text()),
            "give it one too, or put the columns that have defaults last");
      }
      needsDefault = byDefault != null;
      if (columns.put(title.text(), new Column(title.text(), type, byDefault)) != null) {
        throw repeated(title);
      }
    }
    Draft draft = define(name, columns.size());
    if (draft.declaration != null) {
      throw new InvalidException(
          "duplicate",
          name.span(),
          "`%s` is already declared on line %d"
              .formatted(name.text(), draft.declaration.span().line()),
          "remove one of the declarations");
    }
    draft.declaration = new Declaration(List.copyOf(columns.values()), List.of(), name.span());
    draft.orders.add(IntStream.range(0, draft.arity).boxed().toList());
  }

  private static Type type(NameContext context) {
    String word = Tokens.name(context);
    return switch (word) {
      case "int" -> Type.INT;
      case "decimal" -> Type.DECIMAL;
      case "date" -> Type.DATE;
      case "text" -> Type.TEXT;
      default ->
          throw new InvalidException(
              "unknown_type",
              Tokens.span(context),
              "there is no type " + Tokens.quoted(word),
              "use `text`, `int`, `decimal` or `date`");
    };
  }

  private void index(IndexContext context) {
    var name = new Name(context.name());
    List<Name> leading = new ArrayList<>();
    for (ColumnNameContext column : context.columnName()) {
      leading.add(new Name(column));
    }
    references.add(() -> index(name, leading));
  }

  private void index(Name name, List<Name> leading) {
    Draft draft = resolve(name);
    if (draft.declaration == null) {
      throw new InvalidException(
          "not_stored",
          name.span(),
          "`%s` has no stored facts to index".formatted(name.text()),
          "remove the index, or declare the relation with `.decl`");
    }
    List<String> titles = draft.declaration.columns().stream().map(Column::name).toList();
    Set<Integer> order = new LinkedHashSet<>();
    for (Name column : leading) {
      if (!titles.contains(column.text())) {
        throw new InvalidException(
            "unknown_column",
            column.span(),
            "`%s` has no column `%s`".formatted(name.text(), column.text()),
            Spelling.suggest(column.text(), titles.stream(), "its columns are " + titles));
      }
      if (!order.add(titles.indexOf(column.text()))) {
        throw repeated(column);
      }
    }
    IntStream.range(0, draft.arity).forEach(order::add);
    draft.orders.add(List.copyOf(order));
    if (draft.orders.size() > LanguageLimits.INDEXES) {
      throw LanguageLimits.exceeded(
          name.span(), LanguageLimits.INDEXES, "indexes of one relation", "remove some");
    }
  }

  private void export(ExportContext context) {
    Set<Text> peers = new LinkedHashSet<>();
    context
        .reader()
        .forEach(each -> peers.add(each.SELF() != null ? Export.SELF : peerName(each.peerName())));
    Export export =
        peers.isEmpty() ? new Export.Public() : new Export.To(Collections.unmodifiableSet(peers));
    for (NameContext relation : context.name()) {
      var name = new Name(relation);
      references.add(() -> export(name, export));
    }
  }

  /** Exports add up. */
  private void export(Name name, Export export) {
    Draft draft = resolve(name);
    if (draft.export instanceof Export.To(var old) && export instanceof Export.To(var more)) {
      merged += old.size() + more.size();
      if (merged > LanguageLimits.MERGED_PEERS) {
        throw LanguageLimits.exceeded(
            name.span(),
            LanguageLimits.MERGED_PEERS,
            "peer names to combine",
            "list all of a relation's peers in one `.export`");
      }
      Fuel.spend(old.size() + more.size(), SET_ENTRY_BYTES * (old.size() + more.size()));
      Set<Text> peers = new LinkedHashSet<>(old);
      peers.addAll(more);
      draft.export = new Export.To(Collections.unmodifiableSet(peers));
    } else if (!(draft.export instanceof Export.Public)) {
      draft.export = export;
    }
  }

  private static Text peerName(PeerNameContext context) {
    Text name = Tokens.text(context.getStart());
    if (!Names.isValid(name.toString())) {
      throw new InvalidException(
          "bad_peer_name",
          Tokens.span(context),
          Tokens.quoted(name.toString()) + " can't be a peer's name",
          "a name is a lower-case letter, then up to 62 more, or digits, `_` or `-`");
    }
    return name;
  }

  private Draft define(Name name, int arity) {
    Draft draft = drafts.computeIfAbsent(name.text(), text -> new Draft(text, arity));
    Draft.checkArity(draft.name, draft.arity, arity, name.span());
    return draft;
  }

  private void resolve(Literal.Atom atom) {
    Draft draft = resolve(new Name(atom.relation(), atom.span()));
    Draft.checkArity(draft.name, draft.arity, atom.arguments().size(), atom.span());
  }

  private Draft resolve(Name name) {
    Draft draft = drafts.get(name.text());
    if (draft == null) {
      throw Draft.unknown(
          name.text(),
          name.span(),
          drafts.keySet().stream(),
          "declare it with `.decl`, or define it with a rule");
    }
    return draft;
  }

  private static InvalidException repeated(Name column) {
    return new InvalidException(
        "duplicate",
        column.span(),
        "the column `%s` is listed twice".formatted(column.text()),
        "remove or rename one of them");
  }
}
