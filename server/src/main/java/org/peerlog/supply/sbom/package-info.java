/**
 * Reads bills of materials in CycloneDX and SPDX. It runs in the command, so that no parser of
 * those formats runs in a node. Start at {@link org.peerlog.supply.sbom.BillOfMaterials}.
 *
 * <p>A document is read as follows. {@code org.peerlog.supply.bills} says what it then replaces,
 * and what is refused. JSON may be in UTF-8, UTF-16 or UTF-32, and XML in the encoding that it
 * declares.
 *
 * <ul>
 *   <li>What goes into it. CycloneDX: nested {@code components}, and {@code dependencies}. SPDX:
 *       {@code CONTAINS}, {@code DEPENDS_ON}, {@code STATIC_LINK}, {@code DYNAMIC_LINK}, {@code
 *       HAS_PREREQUISITE}, their inverses, runtime and optional dependencies and components, and
 *       {@code PACKAGE_OF}. A file stands for the packages that contain it.
 *   <li>Not in the product. CycloneDX: services, and components with {@code scope: excluded} or
 *       {@code isExternal}. SPDX: build, development, test and provided dependencies and tools, and
 *       all that goes into them, unless a link of the kinds above leads there from another package
 *       or file.
 *   <li>"contains nothing". CycloneDX: it is among the {@code assemblies} of a {@code complete}
 *       composition, and links to no {@code bom} of its own. SPDX: {@code CONTAINS NONE}. In both,
 *       to have no dependencies says nothing of a part's contents.
 *   <li>"incomplete". CycloneDX: a composition that is {@code incomplete} or {@code unknown}; or
 *       {@code vulnerabilities}, unless a composition calls the product {@code complete}. SPDX:
 *       such a link to {@code NOASSERTION}, or into another document.
 * </ul>
 *
 * <p>These hold for both formats:
 *
 * <ul>
 *   <li>The product and your own components go into {@code part}, and what is in them into {@code
 *       bom}. A supplier that is not a member goes into {@code outside}, and what is in its parts
 *       is kept.
 *   <li>What is inside a member's part is left out, since that member answers for it. Two kinds of
 *       component go directly into the product instead, so that no audit misses them: one that
 *       names you as its maker, and one that is listed at the top level and that the graph does not
 *       connect to the product.
 *   <li>A listed component that nothing depends on goes directly into the product, and so do
 *       components that only depend on each other.
 *   <li>A quantity is for one of the assembly. To depend on a component is not to hold a further
 *       one, so a component with a quantity is counted where it is nested, or else in the product
 *       if that names it. Its other links get the quantity 0, which audits follow and totals
 *       ignore. The product's own link to a nested component always gets 0. Where the document
 *       gives no such place, each link counts, and a note names the part.
 *   <li>A part of yours goes into {@code raw} only if the document says that it contains nothing,
 *       and it has no stored bill. Nor does one that you listed yourself and did not call raw. A
 *       part leaves {@code raw} when no source calls it empty any more.
 *   <li>Under rules with no {@code outside}, or with no quantities in {@code bom}, every supplier
 *       is taken for a peer, and only the first three columns are saved.
 * </ul>
 */
package org.peerlog.supply.sbom;
