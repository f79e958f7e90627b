//! Members, foremen and the controller together, over groups that simply do what they are told.

mod founding;
mod model;
mod placement;
