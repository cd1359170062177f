#include "sql/executor/plan_description.h"

#include <fmt/format.h>

#include "io/fiber.h"
#include "sql/functions/function.h"

namespace tusker::sql {
namespace {

// With a leading space.
std::string_view GetJoinName(JoinType type) {
  constexpr std::string_view kNames[] = {"", " Left", " Semi", " Anti", " Right", " Full"};
  return kNames[static_cast<size_t>(type)];
}

class NodeDescriber {
 public:
  NodeDescriber(const PlanNode& node, const ExpressionPrinter& printer) : printer_(printer) {
    result_.node = &node;
  }

  NodeDescription Describe() && {
    io::CheckStackDepth();
    const PlanNode& node = *result_.node;
    result_.type = DescribeKind(node);
    for (const PlanNode* input : node.inputs) {
      // Projections are not steps of their own in PostgreSQL's plans either.
      while (input->kind == PlanKind::kProject) input = input->inputs[0];
      result_.children.push_back(NodeDescriber(*input, printer_).Describe());
    }
    return std::move(result_);
  }

 private:
  void AddExpression(std::string name, const BoundExpression* expression) {
    if (expression != nullptr) result_.details.emplace_back(std::move(name), printer_.Print(*expression));
  }

  void AddKeys(std::string name, std::span<const KeyColumn> keys) {
    std::vector<std::string> texts;
    for (const KeyColumn& key : keys) {
      std::string& text = texts.emplace_back(printer_.PrintColumn(key.column));
      if (key.order.is_descending) text += " DESC";
      if (key.order.nulls_first != key.order.is_descending)
        text += key.order.nulls_first ? " NULLS FIRST" : " NULLS LAST";
    }
    if (!keys.empty())
      result_.details.emplace_back(std::move(name), fmt::format("{}", fmt::join(texts, ", ")));
  }

  void SetRelation(std::string_view name, const BoundFrom& from) {
    result_.relation_name = name;
    result_.alias = from.alias.empty() ? name : from.alias;
  }

  std::string DescribeScan(const ScanNode& scan) {
    SetRelation(scan.from->table->name, *scan.from);
    AddExpression("Index Cond", scan.index_condition);
    AddExpression("Filter", scan.filter.bound);
    if (!scan.IsSecondary() && scan.index_condition == nullptr && !scan.is_backward) return "Seq Scan";
    if (scan.is_by_ctid) return "Tid Scan";
    result_.index_name = scan.index->name;
    const bool is_index_only = scan.IsSecondary() && scan.table_columns == 0;
    return fmt::format("Index {}Scan{}", is_index_only ? "Only " : "", scan.is_backward ? " Backward" : "");
  }

  std::string DescribeHashJoin(const HashJoinNode& join) {
    std::vector<std::string> keys;
    for (const HashKey& key : join.keys) {
      keys.push_back(
          fmt::format("({} = {})", printer_.Print(*key.probe.bound), printer_.Print(*key.build.bound)));
    }
    if (!keys.empty()) result_.details.emplace_back("Hash Cond", fmt::format("{}", fmt::join(keys, " AND ")));
    AddExpression("Join Filter", join.condition.bound);
    return fmt::format("Hash{} Join", GetJoinName(join.type));
  }

  std::string DescribeAggregate(const AggregateNode& node) {
    AddKeys("Group Key", node.keys);
    if (node.is_hashed) return "HashAggregate";
    if (node.keys.empty()) return "Aggregate";
    return node.calls.empty() ? "Unique" : "GroupAggregate";
  }

  std::string DescribeModify(const ModifyNode& node) {
    const BoundModification& modification = *node.modification;
    if (node.counter_columns != 0) result_.details.emplace_back("Row Lock", "INCREMENT");
    SetRelation(modification.target->table->name, *modification.target);
    if (modification.on_conflict != nullptr) {
      result_.details.emplace_back("Conflict Resolution",
                                   modification.on_conflict->is_update ? "UPDATE" : "NOTHING");
    }
    constexpr std::string_view kNames[] = {"Insert", "Update", "Delete"};
    return std::string(kNames[static_cast<size_t>(modification.kind)]);
  }

  std::string DescribeKind(const PlanNode& node) {
    switch (node.kind) {
      case PlanKind::kScan:
        return DescribeScan(node.As<ScanNode>());
      case PlanKind::kVirtualScan:
        SetRelation(node.As<VirtualScanNode>().from->table->name, *node.As<VirtualScanNode>().from);
        return "Virtual Scan";
      case PlanKind::kValues:
        return node.As<ValuesNode>().column_count == 0 ? "Result" : "Values Scan";
      case PlanKind::kSetCall:
        return node.inputs.empty() ? "Function Scan" : "ProjectSet";
      case PlanKind::kCteScan:
      case PlanKind::kWorkTableScan:
        SetRelation(node.As<CteScanNode>().cte->cte->name, *node.As<CteScanNode>().from);
        return node.kind == PlanKind::kCteScan ? "CTE Scan" : "WorkTable Scan";
      case PlanKind::kFilter:
        AddExpression(node.As<FilterNode>().is_one_time ? "One-Time Filter" : "Filter",
                      node.As<FilterNode>().condition.bound);
        return "Result";
      case PlanKind::kProject:
        return "Result";
      case PlanKind::kMaterialize:
        return "Materialize";
      case PlanKind::kNestedLoop: {
        const JoinType type = node.As<NestedLoopNode>().type;
        return type == JoinType::kInner ? "Nested Loop"
                                        : fmt::format("Nested Loop{} Join", GetJoinName(type));
      }
      case PlanKind::kHashJoin:
        return DescribeHashJoin(node.As<HashJoinNode>());
      case PlanKind::kAggregate:
        return DescribeAggregate(node.As<AggregateNode>());
      case PlanKind::kSort:
        AddKeys("Sort Key", node.As<SortNode>().keys);
        return node.As<SortNode>().presorted_count > 0 ? "Incremental Sort" : "Sort";
      case PlanKind::kLimit:
        return "Limit";
      case PlanKind::kAppend:
        return "Append";
      case PlanKind::kRecursiveUnion:
        return "Recursive Union";
      case PlanKind::kWindow:
        return "WindowAgg";
      case PlanKind::kLockRows:
        return "LockRows";
      case PlanKind::kModify:
        return DescribeModify(node.As<ModifyNode>());
    }
    return {};
  }

  const ExpressionPrinter& printer_;
  NodeDescription result_;
};

NodeDescription DescribeRoot(const PlanNode* root, const ExpressionPrinter& printer,
                             std::string subplan_name) {
  while (root->kind == PlanKind::kProject) root = root->inputs[0];
  NodeDescription description = NodeDescriber(*root, printer).Describe();
  description.subplan_name = std::move(subplan_name);
  return description;
}

}  // namespace

NodeDescription DescribePlan(const PlanTree& tree, const ExpressionPrinter& printer) {
  NodeDescription root = DescribeRoot(tree.root, printer, "");
  for (const CtePlan* cte : tree.ctes) {
    if (cte->is_compiled)
      root.children.push_back(DescribeRoot(cte->root, printer, fmt::format("CTE {}", cte->cte->name)));
  }
  for (const SubqueryPlan* subplan : tree.subplans) {
    if (!subplan->is_compiled) continue;
    root.children.push_back(
        DescribeRoot(subplan->root, printer, fmt::format("SubPlan {}", subplan->expression->index + 1)));
  }
  return root;
}

}  // namespace tusker::sql
