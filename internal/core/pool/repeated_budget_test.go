package pool

import "testing"

// A new version of a budget stops all spending until every site has adopted it, and a slow site is late each time.
func TestABudgetThatIsSetAgainWaitsForNoSite(t *testing.T) {
	w, spender := newTrio(), SpenderOf("doc", "agent")
	setting := Request{Kind: SetBudget, Spender: spender, Limits: Limits{900, NoLimit}}
	w.insist(0, setting)
	if w.insist(0, Request{Kind: AwaitBudget, Spender: spender}) != Paid {
		t.Fatal("the budget was not adopted")
	}
	w.try(0, setting)
	for w.deliver(0, 0) {
	}
	if !w.accounts[0].BudgetBinds(spender) {
		t.Error("after a repeat, the same budget must be adopted anew")
	}
}
