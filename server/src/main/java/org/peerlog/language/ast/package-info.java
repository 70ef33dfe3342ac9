/** What rules are made of, as plain data. Start at {@link org.peerlog.language.ast.Relation}. */
package org.peerlog.language.ast;
