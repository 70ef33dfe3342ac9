package org.peerlog.supply.form;

/**
 * What one product's own audit makes of a part, where an audit of many would see it otherwise.
 *
 * @param isProduct whether the part is the product that is audited
 * @param unreached the first part of its bill that the audit does not reach, or -1 if the walk of
 *     all products tells that
 * @param leadsToUnreached whether its bill leads to such a line, and so not only round a loop
 */
record Viewpoint(boolean isProduct, int unreached, boolean leadsToUnreached) {
  static final Viewpoint USUAL = new Viewpoint(false, -1, false);

  Viewpoint asProduct() {
    return new Viewpoint(true, unreached, leadsToUnreached);
  }

  Viewpoint leadingToUnreached() {
    return new Viewpoint(isProduct, unreached, true);
  }
}
