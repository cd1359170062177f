#include "sql/binder/bound_query.h"

#include "io/fiber.h"
#include "sql/functions/function.h"

namespace tusker::sql {
namespace {

template <typename Visit>
void VisitCalls(std::span<BoundSetCall> calls, const Visit& visit_all) {
  for (BoundSetCall& call : calls) visit_all(call.arguments);
}

}  // namespace

void VisitFromItems(BoundFrom* from, absl::FunctionRef<void(BoundFrom&)> visit) {
  if (from == nullptr) return;
  if (from->kind == FromKind::kJoin) {
    io::CheckStackDepth();
    VisitFromItems(from->left, visit);
    VisitFromItems(from->right, visit);
  }
  visit(*from);
}

void VisitQueryExpressions(BoundQuery& query, absl::FunctionRef<void(BoundExpression*&)> visit) {
  const auto visit_one = [&](BoundExpression*& expression) {
    if (expression != nullptr) visit(expression);
  };
  const auto visit_all = [&](std::span<BoundExpression*> expressions) {
    for (BoundExpression*& expression : expressions) visit_one(expression);
  };
  const auto visit_members = [&](auto items) {
    for (auto& item : items) visit_one(item.expression);
  };
  VisitFromItems(query.from, [&](BoundFrom& item) {
    visit_all(item.values);
    VisitCalls(item.calls, visit_all);
    visit_one(item.condition);
  });
  visit_one(query.where);
  if (query.modification != nullptr) {
    visit_members(query.modification->row_sources);
    visit_members(query.modification->assignments);
    if (BoundOnConflict* conflict = query.modification->on_conflict) {
      visit_members(conflict->assignments);
      visit_one(conflict->condition);
    }
  }
  visit_members(query.group_keys);
  for (BoundAggregate& aggregate : query.aggregates) {
    visit_all(aggregate.arguments);
    visit_one(aggregate.filter);
    visit_members(aggregate.order_by);
  }
  visit_one(query.having);
  for (BoundWindow& window : query.windows) {
    visit_all(window.partition_by);
    visit_members(window.order_by);
    for (BoundFrameEdge* edge : {&window.frame_start, &window.frame_end}) {
      visit_one(edge->offset);
      visit_one(edge->range_limit);
    }
    for (BoundWindowCall& call : window.calls) {
      visit_all(call.arguments);
      visit_one(call.filter);
    }
  }
  VisitCalls(query.set_calls, visit_all);
  visit_members(query.outputs);
  visit_one(query.offset);
  visit_one(query.limit);
}

void VisitNestedQueries(BoundQuery& query, absl::FunctionRef<void(BoundQuery&)> visit) {
  io::CheckStackDepth();
  const auto visit_one = [&](BoundQuery* nested) {
    if (nested != nullptr) visit(*nested);
  };
  for (BoundCte* cte : query.ctes) {
    visit_one(cte->query);
    visit_one(cte->recursive_query);
  }
  VisitFromItems(query.from, [&](BoundFrom& item) {
    visit_one(item.query);
    visit_one(item.left_query);
    visit_one(item.right_query);
  });
  VisitQueryExpressions(query, [&](BoundExpression*& root) {
    ContainsExpression(*root, [&](const BoundExpression& node) {
      visit_one(node.subquery);
      return false;
    });
  });
}

namespace {

bool OnlyWaits(const Function& function) {
  return function.routine == nullptr &&
         (function.name.starts_with("pg_sleep") || function.name.starts_with("pg_advisory_xact_lock"));
}

bool CallsFunction(BoundQuery& query, bool (*is_match)(const Function&)) {
  bool is_found = false;
  const auto check_function = [&](const Function* function) {
    is_found |= function != nullptr && is_match(*function);
    return is_found;
  };
  VisitQueryExpressions(query, [&](BoundExpression*& root) {
    ContainsExpression(*root, [&](const BoundExpression& node) { return check_function(node.function); });
  });
  for (const BoundSetCall& call : query.set_calls) check_function(call.function);
  VisitFromItems(query.from, [&](BoundFrom& item) {
    for (const BoundSetCall& call : item.calls) check_function(call.function);
  });
  VisitNestedQueries(query,
                     [&](BoundQuery& nested) { is_found = is_found || CallsFunction(nested, is_match); });
  return is_found;
}

}  // namespace

bool IsVolatile(BoundQuery& query) {
  return CallsFunction(query,
                       [](const Function& function) { return function.volatility == Volatility::kVolatile; });
}

bool CallsVolatileRoutine(BoundQuery& query) {
  return CallsFunction(query, [](const Function& function) {
    return function.volatility == Volatility::kVolatile && function.routine != nullptr;
  });
}

bool CallsWaitingFunction(BoundQuery& query) {
  return CallsFunction(query, [](const Function& function) {
    return function.volatility == Volatility::kVolatile &&
           (function.routine != nullptr || OnlyWaits(function) ||
            function.name.starts_with("pg_advisory_lock"));
  });
}

bool CallsUnrepeatableFunction(BoundQuery& query) {
  return CallsFunction(query, [](const Function& function) {
    return function.volatility == Volatility::kVolatile && !OnlyWaits(function);
  });
}

bool IsImmutable(BoundQuery& query) {
  return !CallsFunction(
      query, [](const Function& function) { return function.volatility != Volatility::kImmutable; });
}

bool HasSideEffects(BoundQuery& query) {
  return CallsFunction(query, [](const Function& function) {
    constexpr std::string_view kReaders[] = {"clock_timestamp",    "gen_random_bytes", "gen_random_uuid",
                                             "gen_salt",           "random",           "uuid_generate_v1",
                                             "uuid_generate_v1mc", "uuid_generate_v4"};
    return function.volatility == Volatility::kVolatile &&
           (function.routine != nullptr || std::ranges::count(kReaders, function.name) == 0);
  });
}

bool CallsMatchingFunction(BoundQuery& query, bool (*is_match)(const Function&)) {
  return CallsFunction(query, is_match);
}

}  // namespace tusker::sql
