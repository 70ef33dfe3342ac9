package org.peerlog.supply.form;

/** Chooses a saved query's kind of {@link Form} by its fields, which the package describes. */
final class FormKinds {
  private FormKinds() {}

  static Form of(SavedQuery saved) {
    return switch (saved.suffix()) {
      case "" -> byFields(saved);
      case ".findings" -> new FindingsForm(saved);
      default -> new PlainForm(saved);
    };
  }

  private static Form byFields(SavedQuery saved) {
    if (saved.has("trace")) {
      return new TraceForm(saved);
    }
    if (saved.has("judge") && saved.has("recall")) {
      return new WhereUsedForm(saved);
    }
    if (saved.at("/judge/results").asBoolean()) {
      return new ProductsForm(saved);
    }
    if (saved.has("judge")) {
      return saved.at("/judge").path("roots").isTextual()
          ? new PortfolioForm(saved)
          : new AuditForm(saved);
    }
    return saved.has("totals") ? new TotalsForm(saved) : new PlainForm(saved);
  }
}
