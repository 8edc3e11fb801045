// Package spending holds the pool, the budgets and model calls to their promises, on real processes. It has only tests.
package spending
