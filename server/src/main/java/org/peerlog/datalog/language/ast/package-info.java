/**
 * What rules are made of, as plain data. Start at {@link
 * org.peerlog.datalog.language.ast.Relation}.
 */
package org.peerlog.datalog.language.ast;
