# The cell at its limits

## The questions

One machine runs at most a few rings at full speed, and [the last run of 84](where-the-time-goes-cell.md) is from before 0.13.0. So rented machines are to answer these:

1. Where does the time go at 84 rings today, when steady and through a reload?
2. What breaks first with 1,200 tenants, flex work, a second reload straight after the first, a tenth of the cell lost, and more load than it can serve?
3. Is every answer and bill still right?
4. What do the changes that follow from those answers gain at full size?
