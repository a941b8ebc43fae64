"""The keeper: weights, KV caches and stages that outlive a stage's process or a killed agent."""
