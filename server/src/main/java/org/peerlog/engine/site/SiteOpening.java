package org.peerlog.engine.site;

import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.Terms;

/**
 * What a site is opened with.
 *
 * @param terms of a query whose origin is in the directory
 * @param versions shared with the sites of the query's other attempts on this node
 */
public record SiteOpening(Message.Opening first, Terms terms, FirstVersions versions) {}
